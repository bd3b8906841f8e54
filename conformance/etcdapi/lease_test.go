package etcdapi

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/conformance/harness"
)

// listUntilEnded fails if a lease is listed with any but all its keys while it lives, or with any once it has ended.
func listUntilEnded(ctx context.Context, client *clientv3.Client, id clientv3.LeaseID, keys int) error {
	for {
		switch got, err := client.TimeToLive(ctx, id, clientv3.WithAttachedKeys()); {
		case err != nil || got.TTL == -1 && len(got.Keys) == 0:
			return err
		case got.TTL == -1 || len(got.Keys) != keys:
			return fmt.Errorf("the lease has %d s left, and the keys %q", got.TTL, got.Keys)
		}
	}
}

func revokeWhileListed(t *testing.T, client *clientv3.Client, id clientv3.LeaseID, keys int) {
	var readers errgroup.Group
	for range 4 {
		readers.Go(func() error { return listUntilEnded(within(t), client, id, keys) })
	}
	_, err := client.Revoke(within(t), id)
	if err := errors.Join(err, readers.Wait()); err != nil {
		t.Error(err)
	}
}

func TestLeasesOnTheUnifiedPort(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	unified := cluster.Client("") // calls alternate between two routers
	keys := []string{eventKey, leaseKey, podKey, defaultKey}
	attach := func(t *testing.T, id clientv3.LeaseID) {
		for _, key := range keys {
			put(t, unified, key, "", clientv3.WithLease(id))
		}
	}
	left := func(t *testing.T) []string { return keysOf(get(t, unified, "/registry/", clientv3.WithPrefix())) }

	t.Run("a revoke deletes the keys in every shard before it returns", func(t *testing.T) {
		id := grant(t, unified, 600)
		attach(t, id)
		ttl, err := unified.TimeToLive(within(t), id, clientv3.WithAttachedKeys())
		must(t, err)
		var attached []string
		for _, key := range ttl.Keys {
			attached = append(attached, string(key))
		}
		if slices.Sort(attached); !slices.Equal(attached, keys) || ttl.GrantedTTL != 600 || ttl.TTL < 500 {
			t.Errorf("the lease has %v, and %d s left of %d", attached, ttl.TTL, ttl.GrantedTTL)
		}
		_, err = unified.Revoke(within(t), id)
		must(t, err)
		if keys := left(t); len(keys) > 0 {
			t.Errorf("%v outlive the lease", keys)
		}
		if _, err := unified.Put(within(t), podKey, "", clientv3.WithLease(id)); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
			t.Errorf("using the revoked lease: %v", err)
		}
		if _, err := unified.Revoke(within(t), id); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
			t.Errorf("revoking it again: %v", err)
		}
	})

	t.Run("beside a revoke, a lease is listed whole or as ended", func(t *testing.T) {
		for range 20 {
			id := grant(t, unified, 600)
			attach(t, id)
			revokeWhileListed(t, unified, id, len(keys))
		}
	})

	t.Run("keys expire a TTL after the last renewal", func(t *testing.T) {
		const ttl = 10 * time.Second
		id := grant(t, unified, int64(ttl.Seconds()))
		attach(t, id)
		var renewed time.Time
		for range 4 {
			time.Sleep(500 * time.Millisecond)
			renewed = time.Now()
			_, err := unified.KeepAliveOnce(within(t), id)
			must(t, err)
		}
		eventually(t, "the first key to expire", func() bool { return len(left(t)) < len(keys) })
		if lived := time.Since(renewed); lived < ttl {
			t.Errorf("a key expired %v after the last renewal", lived)
		}
		eventually(t, "all keys to expire", func() bool { return len(left(t)) == 0 })
	})

	t.Run("many writes meet a new lease at once, and each runs once", func(t *testing.T) {
		id, before := grant(t, unified, 600), get(t, unified, eventKey).Header.Revision
		var writes errgroup.Group
		for i := range 200 {
			writes.Go(func() error {
				_, err := unified.Put(t.Context(), fmt.Sprint(eventKey, i), "", clientv3.WithLease(id))
				return err
			})
		}
		must(t, writes.Wait())
		if after := get(t, unified, eventKey).Header.Revision; after != before+200 {
			t.Errorf("200 writes took %d revisions", after-before)
		}
	})

	t.Run("a missing lease in the branch not taken is no error", func(t *testing.T) {
		_, err := unified.Txn(within(t)).Then(clientv3.OpPut(podKey, "", clientv3.WithLease(grant(t, unified, 600)))).
			Else(clientv3.OpPut(podKey, "", clientv3.WithLease(404))).Commit()
		must(t, err)
	})

	t.Run("a lock excludes, in the default shard and in another", func(t *testing.T) {
		for _, prefix := range []string{"/locks/", "/registry/pods/locks/"} {
			put(t, unified, prefix+"counter", "0")
			var holders errgroup.Group
			for range 5 {
				holders.Go(func() error { return countUnderLock(t, unified, prefix, 10) })
			}
			must(t, holders.Wait())
			if got := string(get(t, unified, prefix+"counter").Kvs[0].Value); got != "50" {
				t.Errorf("50 increments under %s gave %s", prefix, got)
			}
		}
	})
}

func countUnderLock(t *testing.T, client *clientv3.Client, prefix string, times int) error {
	session, err := concurrency.NewSession(client)
	if err != nil {
		return err
	}
	defer session.Close()
	ctx, lock := within(t), concurrency.NewMutex(session, prefix+"lock")
	for range times {
		if err := lock.Lock(ctx); err != nil {
			return err
		}
		counter, err := client.Get(ctx, prefix+"counter")
		if err != nil {
			return err
		}
		n, _ := strconv.Atoi(string(counter.Kvs[0].Value))
		_, err = client.Put(ctx, prefix+"counter", strconv.Itoa(n+1))
		if err := errors.Join(err, lock.Unlock(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func TestCompactionOnTheUnifiedPort(t *testing.T) {
	t.Parallel()
	unified := harness.Start(t, harness.Options{Config: "shards: [pods, default]"}).Client("")
	const apart = 2 * time.Second // well over the grain of a shard's map from time to revision
	old := put(t, unified, podKey, "old")
	kept := put(t, unified, podKey, "current at the mark")
	time.Sleep(apart)
	mark := put(t, unified, "compact_rev_key", "")
	time.Sleep(apart)
	put(t, unified, podKey, "new")
	_, err := unified.Compact(within(t), mark)
	must(t, err)
	eventually(t, "the pod shard to compact", func() bool {
		_, err := unified.Get(within(t), podKey, clientv3.WithRev(old))
		return errors.Is(err, rpctypes.ErrCompacted)
	})
	get(t, unified, podKey, clientv3.WithRev(kept))
	if _, err := unified.Compact(within(t), mark); !errors.Is(err, rpctypes.ErrCompacted) {
		t.Errorf("compacting again: %v", err)
	}
}

// Were the put taken, its key would end with a lease that its writer never granted.
func TestOneIDOnTwoPortsAttachesNoKeyToTheWrongLease(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [pods, {name: events, stripes: 2}]"})
	unified := cluster.Client("")
	choose := func(c *clientv3.Client, id clientv3.LeaseID) error {
		_, err := pb.NewLeaseClient(c.ActiveConnection()).LeaseGrant(within(t), &pb.LeaseGrantRequest{ID: int64(id), TTL: 600})
		return rpctypes.Error(err)
	}
	const id = 7
	must(t, choose(unified, id))
	for shard, key := range map[string]string{"pods": podKey, "events": eventKey} {
		own := cluster.Client(shard)
		must(t, choose(own, id))
		if _, err := unified.Put(within(t), key, "", clientv3.WithLease(id)); !errors.Is(err, rpctypes.ErrLeaseExist) || get(t, own, key).Count > 0 {
			t.Errorf("%s: a put beside the shard's own lease gives %v", shard, err)
		}
		_, err := own.Revoke(within(t), id)
		must(t, err)
		put(t, unified, key, "makes the copy", clientv3.WithLease(id))
		put(t, unified, key, "finds the copy", clientv3.WithLease(id))
		for _, taken := range []clientv3.LeaseID{id, grant(t, unified, 600)} {
			if err := choose(own, taken); !errors.Is(err, rpctypes.ErrLeaseExist) {
				t.Errorf("%s: choosing the unified port's %x gives %v", shard, taken, err)
			}
		}
	}
}
