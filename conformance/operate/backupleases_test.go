package operate

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/commands/backup"
	"example.com/keyspace.git/internal/host/adminapi"
)

// A firstLine runs something when a command first reports progress, and holds the command up meanwhile.
type firstLine func()

func (do firstLine) Write(p []byte) (int, error) {
	do()
	return len(p), nil
}

func backUp(t *testing.T, clusterFile string, progress io.Writer) (dir string) {
	client, err := adminapi.OpenFile(clusterFile, "", "")
	check(t, err)
	defer client.Close()
	dir = t.TempDir()
	files, err := client.BulkFiles(dir)
	check(t, err)
	check(t, backup.Take(t.Context(), client, files, dir, progress))
	return dir
}

func TestARestoreKeepsAKeyThatMovedToAnotherLease(t *testing.T) {
	t.Parallel()
	for name, layout := range map[string]struct{ config, prefix string }{
		"plain":          {"shards: [{name: leases, replicas: 1}, {name: default, replicas: 1}]", leaseKey},
		"three replicas": {"shards: [{name: leases, replicas: 1}, default]", leaseKey},
		"striped holder": {"shards: [{name: events, stripes: 2, replicas: 1}, {name: default, replicas: 1}]", "/registry/events/n/"},
		"striped lender": {"shards: [{name: leases, replicas: 1}, {name: default, stripes: 2, replicas: 1}]", leaseKey},
	} {
		t.Run(name, func(t *testing.T) {
			const from, to, revoked, other, ttl = 1, 2, 3, 4, 1000
			moved, gone := layout.prefix+"moved", layout.prefix+"gone"
			c := startChosenLeases(t, layout.config)
			_, err := clientv3.RetryLeaseClient(c.client).LeaseGrant(patient(t), &pb.LeaseGrantRequest{ID: from, TTL: ttl})
			check(t, err)
			check(t, c.grant(patient(t), to))
			check(t, c.grant(patient(t), revoked))
			c.putKey(moved, from)
			c.putKey(gone, revoked)
			check(t, c.revoke(patient(t), revoked))
			dir := backUp(t, filepath.Join(c.Dir, "cluster.yaml"), firstLine(sync.OnceFunc(func() { // the default shard is copied last
				c.putKey(moved, to)
				check(t, c.revoke(patient(t), from))
			})))
			run(t, c.Cluster, "verify", dir)

			c = restoreChosenLeases(t, layout.config, dir)
			check(t, c.grant(patient(t), other)) // which waits for the audit
			check(t, c.grant(patient(t), revoked))
			if c.grant(patient(t), from) == nil { // and this for the end of its copy
				t.Error("the lease that the key was saved with has ended")
			}
			check(t, c.hasKeys(moved, 1))
			check(t, c.hasKeys(gone, 0))
			left, err := c.client.TimeToLive(patient(t), from)
			if check(t, err); left.GrantedTTL != ttl || left.TTL < ttl/2 {
				t.Errorf("the lease has %d s left of %d", left.TTL, left.GrantedTTL)
			}
			check(t, c.revoke(patient(t), from))
			check(t, c.hasKeys(moved, 0))
		})
	}
}

func TestARestoreKeepsKeysThatMoveFromLeaseToLease(t *testing.T) {
	const config = "shards: [{name: leases, replicas: 1}, {name: default, replicas: 1}]"
	const movers, ttl = 4, 3600
	c := startChosenLeases(t, config)
	var moving errgroup.Group
	var done atomic.Bool
	var moves [movers]atomic.Int64
	for i := range clientv3.LeaseID(movers) {
		key, id := fmt.Sprint(leaseKey, "moving", i), i+1
		check(t, c.grant(patient(t), id))
		c.putKey(key, id)
		moving.Go(func() error {
			for ; !done.Load(); id += movers {
				ctx := t.Context()
				err := c.grant(ctx, id+movers)
				if err == nil {
					_, err = c.client.Put(ctx, key, "v", clientv3.WithLease(id+movers))
				}
				if err = cmp.Or(err, c.revoke(ctx, id)); err != nil {
					return err
				}
				moves[i].Add(1)
			}
			return nil
		})
	}
	dir := backUp(t, filepath.Join(c.Dir, "cluster.yaml"), firstLine(sync.OnceFunc(func() {
		for i := range moves {
			for ctx, until := patient(t), moves[i].Load()+2; moves[i].Load() < until && ctx.Err() == nil; {
				time.Sleep(time.Millisecond)
			}
		}
	})))
	done.Store(true)
	check(t, moving.Wait())

	c = restoreChosenLeases(t, config, dir)
	check(t, c.grant(patient(t), 1<<30)) // which waits for the audit
	kvs := list(t, c.client, leaseKey+"moving").Kvs
	if len(kvs) != movers {
		t.Errorf("%d of %d keys are left", len(kvs), movers)
	}
	for _, kv := range kvs {
		left, err := c.client.TimeToLive(patient(t), clientv3.LeaseID(kv.Lease))
		if check(t, err); left.GrantedTTL != ttl || left.TTL < ttl/2 {
			t.Errorf("the lease of %s has %d s left of %d", kv.Key, left.TTL, left.GrantedTTL)
		}
	}
}
