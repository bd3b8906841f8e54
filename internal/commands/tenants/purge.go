package tenants

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"example.com/keyspace.git/internal/cluster/quota"
	"example.com/keyspace.git/internal/commands/purge"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	stepTimeout  = 10 * time.Second
	refusedPause = 100 * time.Millisecond
)

// PurgeEvents deletes a namespace's events, and returns how many it deleted. It
// goes through the keys once, so an event that is written meanwhile may stay.
func PurgeEvents(ctx context.Context, c *adminapi.Client, namespace string, progress io.Writer) (int64, error) {
	if err := quota.CheckNamespace(namespace); err != nil {
		return 0, err
	}
	prefix := c.Cluster.EtcdPrefix + "events/" + namespace + "/"
	p := eventPurge{progress: progress, reportedAt: time.Now()}
	for _, piece := range c.Cluster.Split([]byte(prefix), []byte(clientv3.GetPrefixRangeEnd(prefix))) {
		endpoints := c.Cluster.Endpoints(piece.Shard)
		if len(endpoints) == 0 {
			endpoints = c.Cluster.Endpoints(nil)
		}
		client, err := clientv3.New(clientv3.Config{
			Endpoints: endpoints, TLS: c.Trust.ClientTLS(), Logger: zap.NewNop(),
			DialOptions: []grpc.DialOption{grpc.WithNoProxy()}, // like every other connection to the cluster
		})
		if err != nil {
			return p.deleted, err
		}
		p.kv = client
		steps := purge.Purge{List: p.list, Delete: p.delete}
		if err := errors.Join(steps.Run(ctx, shardapi.KeyRange{Start: piece.Start, End: piece.End}), client.Close()); err != nil {
			return p.deleted, fmt.Errorf("purging %s in the shard %s: %w", prefix, piece.Shard.Name, err)
		}
	}
	return p.deleted, nil
}

type eventPurge struct {
	kv         clientv3.KV
	deleted    int64
	progress   io.Writer
	reportedAt time.Time
}

// do repeats a call for as long as it is refused.
func (p *eventPurge) do(ctx context.Context, op clientv3.Op) (clientv3.OpResponse, error) {
	for ; ; time.Sleep(refusedPause) {
		step, cancel := context.WithTimeout(ctx, stepTimeout)
		result, err := p.kv.Do(step, op)
		if cancel(); !errors.Is(err, rpctypes.ErrTooManyRequests) {
			return result, err
		}
	}
}

func (p *eventPurge) list(ctx context.Context, rest shardapi.KeyRange) (keys [][]byte, err error) {
	result, err := p.do(ctx, clientv3.OpGet(string(rest.Start), clientv3.WithRange(string(rest.End)), clientv3.WithKeysOnly(), clientv3.WithLimit(purge.StepKeys)))
	if err != nil {
		return nil, err
	}
	if time.Since(p.reportedAt) >= time.Second {
		p.reportedAt = time.Now()
		fmt.Fprintf(p.progress, "%d deleted, %d to go\n", p.deleted, result.Get().Count)
	}
	for _, kv := range result.Get().Kvs {
		keys = append(keys, kv.Key)
	}
	return keys, nil
}

func (p *eventPurge) delete(ctx context.Context, step shardapi.KeyRange) error {
	result, err := p.do(ctx, clientv3.OpDelete(string(step.Start), clientv3.WithRange(string(step.End))))
	if err == nil {
		p.deleted += result.Del().Deleted
	}
	return err
}
