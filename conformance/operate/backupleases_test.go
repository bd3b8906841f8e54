package operate

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/commands/backup"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica/disk"
)

// A firstLine runs something when a command first reports progress, and holds the command up meanwhile.
type firstLine func()

func (do firstLine) Write(p []byte) (int, error) {
	do()
	return len(p), nil
}

// beforeSaving runs a shard's step when a backup is about to copy the shard.
type beforeSaving struct {
	disk.FS
	steps map[string]func()
}

func (b beforeSaving) Create(name string, use disk.Use) (disk.File, error) {
	shard, _, _ := strings.Cut(filepath.Base(name), ".")
	if step := b.steps[shard]; step != nil {
		delete(b.steps, shard)
		step()
	}
	return b.FS.Create(name, use)
}

func backUp(t *testing.T, clusterFile string, progress io.Writer) (dir string) {
	return backUpWith(t, clusterFile, progress, nil)
}

func backUpWith(t *testing.T, clusterFile string, progress io.Writer, steps map[string]func()) (dir string) {
	client, err := adminapi.OpenFile(clusterFile, "", "")
	check(t, err)
	defer client.Close()
	dir = t.TempDir()
	files, err := client.BulkFiles(dir)
	check(t, err)
	check(t, backup.Take(t.Context(), client, beforeSaving{files, steps}, dir, progress))
	return dir
}

func (c chosenLeases) grantFor(id, ttl int64) error {
	_, err := clientv3.RetryLeaseClient(c.client).LeaseGrant(patient(c.t), &pb.LeaseGrantRequest{ID: id, TTL: ttl})
	return err
}

func TestARestoreKeepsAKeyThatMovedToAnotherLease(t *testing.T) {
	t.Parallel()
	for name, layout := range map[string]struct{ config, prefix string }{
		"plain":          {"shards: [{name: leases, replicas: 1}, {name: default, replicas: 1}]", leaseKey},
		"three replicas": {"shards: [{name: leases, replicas: 1}, default]", leaseKey},
		"striped holder": {"shards: [{name: events, stripes: 2, replicas: 1}, {name: default, replicas: 1}]", "/registry/events/n/"},
		"striped home":   {"shards: [{name: leases, replicas: 1}, {name: default, stripes: 2, replicas: 1}]", leaseKey},
	} {
		t.Run(name, func(t *testing.T) {
			const from, to, revoked, ttl = 1, 2, 3, 1000
			moved, gone := layout.prefix+"moved", layout.prefix+"gone"
			c := startChosenLeases(t, layout.config)
			check(t, c.grantFor(from, ttl))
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
			check(t, c.hasKeys(gone, 0))
			c.expectTTL(moved, ttl)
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
	for i := range movers {
		c.expectTTL(fmt.Sprint(leaseKey, "moving", i), ttl)
	}
}

// expectTTL is for a key whose shard is named after its resource.
func (c chosenLeases) expectTTL(key string, want int64) {
	c.t.Helper()
	check(c.t, c.hasKeys(key, 1))
	part := c.part(strings.Split(key, "/")[2], clientv3.LeaseID(list(c.t, c.client, key).Kvs[0].Lease))
	if left := int64(part.Left.Seconds()); part.TTL != want || left > want || left < want*3/4 {
		c.t.Errorf("%s has %d s left of %d, and its TTL was %d", key, left, part.TTL, want)
	}
}

func TestARestoreRevivesNoLeaseWithoutItsKeys(t *testing.T) {
	const config = "shards: [{name: leases, replicas: 1}, {name: default, replicas: 1}]"
	c := startChosenLeases(t, config)
	lease, err := c.client.Grant(patient(t), shortTTL)
	check(t, err)
	keepAlive(t, c.client, lease.ID)
	c.putKey("/lock/holder", lease.ID)
	c.putKey(leaseKey, lease.ID)
	dir := backUpWith(t, filepath.Join(c.Dir, "cluster.yaml"), io.Discard, map[string]func(){
		"default": func() { check(t, c.revoke(patient(t), lease.ID)) },
	})
	c = restoreChosenLeases(t, config, dir)
	if alive, err := c.client.KeepAliveOnce(patient(t), lease.ID); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
		t.Errorf("the lock is gone, and a keep-alive of its lease gave %v, %v", alive, err)
	}
	awaitCount(t, c.client, leaseKey, 0)
}

func TestARestoreGivesNoKeyTheTTLOfTheShardsLongestLease(t *testing.T) {
	const config = "shards: [{name: leases, replicas: 1}, {name: pods, replicas: 1}, {name: default, replicas: 1}]"
	const long, unseen, seenLater, grantedAgain, ttl = 1, 2, 3, 4, 1000
	c := startChosenLeases(t, config)
	key := func(id clientv3.LeaseID) string { return fmt.Sprint(leaseKey, id) }
	hold := func(id clientv3.LeaseID, ttl int64) {
		check(t, c.grantFor(int64(id), ttl))
		c.putKey(key(id), id)
	}
	hold(long, 30*24*3600)
	hold(grantedAgain, ttl)
	dir := backUpWith(t, filepath.Join(c.Dir, "cluster.yaml"), firstLine(sync.OnceFunc(func() { // leases is copied first
		check(t, c.revoke(patient(t), unseen))
	})), map[string]func(){
		"leases": func() {
			hold(unseen, ttl)
			hold(seenLater, ttl)
		},
		"default": func() {
			check(t, c.revoke(patient(t), seenLater))
			c.putKey(key(grantedAgain), long)
			check(t, c.revoke(patient(t), grantedAgain))
			check(t, c.grantFor(grantedAgain, ttl/2))
		},
	})

	c = restoreChosenLeases(t, config, dir)
	for _, id := range []clientv3.LeaseID{seenLater, unseen, grantedAgain} {
		c.expectTTL(key(id), ttl)
	}
}

func TestARestoreGivesAnEndedLeasesKeyToNoOtherHomeWithItsID(t *testing.T) {
	const from, to, key = 1, 2, "/app/s/moved"
	c, crds := splitChosenLeases(t, "{name: default, replicas: 1}")
	check(t, crds.grant(patient(t), from))
	check(t, c.grant(patient(t), to))
	dir := backUpWith(t, filepath.Join(c.Dir, "cluster.yaml"), firstLine(sync.OnceFunc(func() { // sales is copied first
		c.putKey(key, to)
		check(t, c.revoke(patient(t), from))
	})), map[string]func(){"sales": func() {
		check(t, c.grant(patient(t), from))
		c.putKey(key, from)
	}})

	c = restoreChosenLeases(t, "shards: [{name: crds, prefixes: [/app/], replicas: 1}, {name: sales, prefixes: [/app/s/], split: done, from: crds, replicas: 1}, {name: default, replicas: 1}]", dir)
	crds.client = c.Client("crds")
	crds.expectListed(from, 0)
	check(t, crds.revoke(patient(t), from))
	check(t, c.hasKeys(key, 1))
}
