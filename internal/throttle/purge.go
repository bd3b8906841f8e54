package throttle

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"keyspace/internal/admission"
	"keyspace/internal/host"
)

const (
	// One delete is one revision, which holds up the shard and goes to each watcher in one message.
	purgeStep    = 500
	stepTimeout  = 10 * time.Second
	refusedPause = 100 * time.Millisecond
)

// PurgeEvents deletes a namespace's events, and returns how many it deleted. It
// goes through the keys once, so an event that is written meanwhile may stay.
func PurgeEvents(ctx context.Context, c *host.Client, namespace string, progress io.Writer) (int64, error) {
	if err := admission.CheckNamespace(namespace); err != nil {
		return 0, err
	}
	prefix := c.Cluster.EtcdPrefix + "events/" + namespace + "/"
	p := purge{progress: progress, reportedAt: time.Now()}
	for _, piece := range c.Cluster.Split([]byte(prefix), []byte(clientv3.GetPrefixRangeEnd(prefix))) {
		p.end, p.spread = string(piece.End), len(piece.Shards) > 1
		endpoints := c.Cluster.Endpoints(piece.Shards[0])
		if p.spread || len(endpoints) == 0 {
			endpoints = c.Cluster.Endpoints(nil)
		}
		client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, TLS: c.Trust.ClientTLS(), Logger: zap.NewNop()})
		if err != nil {
			return p.deleted, err
		}
		if err := errors.Join(p.run(ctx, client, string(piece.Start)), client.Close()); err != nil {
			return p.deleted, fmt.Errorf("purging %s in the shard %s: %w", prefix, piece.Shards[0].Resource, err)
		}
	}
	return p.deleted, nil
}

type purge struct {
	end        string
	spread     bool // the keys are spread over partitions, which no one delete may span
	deleted    int64
	progress   io.Writer
	reportedAt time.Time
}

func (p *purge) run(ctx context.Context, kv clientv3.KV, from string) error {
	for from != p.end {
		next, err := p.step(ctx, kv, from)
		switch {
		case errors.Is(err, rpctypes.ErrTooManyRequests):
			time.Sleep(refusedPause)
		case err != nil:
			return err
		default:
			from = next
		}
	}
	return nil
}

// step deletes the first keys at or after from, and returns where to go on.
func (p *purge) step(ctx context.Context, kv clientv3.KV, from string) (next string, err error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	page, err := kv.Get(ctx, from, clientv3.WithRange(p.end), clientv3.WithKeysOnly(), clientv3.WithLimit(purgeStep))
	if err != nil || len(page.Kvs) == 0 {
		return p.end, err
	}
	next = string(page.Kvs[len(page.Kvs)-1].Key) + "\x00"
	deletes := []clientv3.Op{clientv3.OpDelete(from, clientv3.WithRange(next))}
	if p.spread {
		deletes = nil
		for _, found := range page.Kvs {
			deletes = append(deletes, clientv3.OpDelete(string(found.Key)))
		}
	}
	for _, op := range deletes {
		result, err := kv.Do(ctx, op)
		if err != nil {
			return "", err
		}
		p.deleted += result.Del().Deleted
	}
	if time.Since(p.reportedAt) >= time.Second {
		p.reportedAt = time.Now()
		fmt.Fprintf(p.progress, "%d deleted, %d to go\n", p.deleted, page.Count-int64(len(page.Kvs)))
	}
	if !page.More {
		return p.end, nil
	}
	return next, nil
}
