package etcdapi

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/conformance/harness"
)

// In this layout the default shard's port is on routers that serve no other shard.
const lanesApart = "shards: [pods, nodes]\nlanes: [{name: main, unified: true}, {name: own, shards: [default]}]\n"

func grantID(ctx context.Context, c *clientv3.Client, id, ttl int64) error {
	_, err := pb.NewLeaseClient(c.ActiveConnection()).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: id, TTL: ttl})
	return rpctypes.Error(err)
}

func TestALeaseWithPartsHasEndedInEveryAnswerOrInNone(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: lanesApart})
	unified, own := cluster.Client(""), cluster.Client("default")

	t.Run("a revoke on the default shard's port waits for the keys elsewhere", func(t *testing.T) {
		for range 10 {
			id := grant(t, unified, 600)
			put(t, unified, podKey, "", clientv3.WithLease(id))
			_, err := own.Revoke(within(t), id)
			if must(t, err); get(t, unified, podKey).Count > 0 {
				t.Fatal("the key outlives the revoke")
			}
		}
	})
	t.Run("one of two revokes succeeds", func(t *testing.T) {
		for range 10 {
			id := grant(t, unified, 600)
			put(t, unified, podKey, "", clientv3.WithLease(id))
			var first, second error
			var revoking sync.WaitGroup
			revoking.Go(func() { _, first = unified.Revoke(within(t), id) })
			_, second = unified.Revoke(within(t), id)
			if revoking.Wait(); (first == nil) == (second == nil) || !errors.Is(errors.Join(first, second), rpctypes.ErrLeaseNotFound) {
				t.Fatalf("they gave %v and %v", first, second)
			}
		}
	})
	t.Run("the ID of a lease that has expired can be granted at once", func(t *testing.T) {
		var granting errgroup.Group
		for i := range int64(10) {
			client := []*clientv3.Client{unified, own}[i%2]
			must(t, grantID(within(t), unified, 100+i, 2))
			_, _ = unified.Put(within(t), fmt.Sprint(podKey, i), "", clientv3.WithLease(clientv3.LeaseID(100+i))) // on a busy machine it may have expired
			granting.Go(func() error {
				for ctx := within(t); ; time.Sleep(time.Millisecond) {
					if left, err := client.TimeToLive(ctx, clientv3.LeaseID(100+i)); err != nil || left.TTL == -1 {
						return errors.Join(err, grantID(ctx, client, 100+i, 600))
					}
				}
			})
			time.Sleep(30 * time.Millisecond)
		}
		must(t, granting.Wait())
		if err := grantID(within(t), unified, 100, 600); !errors.Is(err, rpctypes.ErrLeaseExist) {
			t.Errorf("the ID of a lease that lives: %v", err)
		}
	})
}

func TestPartsWithNoKeyLeaveTheirShardRoom(t *testing.T) {
	t.Parallel()
	client := harness.Start(t, harness.Options{Config: "shards: [{name: leases, budget: 1MiB, replicas: 1}, {name: default, replicas: 1}]"}).Client("")
	var copying errgroup.Group
	copying.SetLimit(64)
	var refused atomic.Bool
	for i := 0; i < 12_000 && !refused.Load(); i++ {
		copying.Go(func() error {
			lease, err := client.Grant(within(t), 3600)
			if err == nil {
				_, err = client.Put(within(t), "/registry/leases/other/one", "", clientv3.WithLease(lease.ID))
			}
			if errors.Is(err, rpctypes.ErrNoSpace) {
				refused.Store(true)
				return nil
			}
			return err
		})
	}
	must(t, copying.Wait())
	put(t, client, leaseKey, "a new node")
}

// revokesDeniedKey has a client that may not delete a key revoke its lease. It may delete the other key.
func revokesDeniedKey(t *testing.T, client *clientv3.Client, key, other string) {
	t.Parallel()
	id := leaseWith(t, client, other)
	put(t, client, key, "", clientv3.WithLease(id))
	if _, err := client.Revoke(within(t), id); !errors.Is(err, rpctypes.ErrPermissionDenied) || get(t, client, key).Count+get(t, client, other).Count != 2 {
		t.Fatalf("revoking the lease of %s gave %v", key, err)
	}
	put(t, client, key, "leaves the lease")
	_, err := client.Revoke(within(t), id)
	if must(t, err); get(t, client, other).Count > 0 {
		t.Errorf("%s outlives the revoke", other)
	}
	racesDeniedKey(t, client, key, other)
}

// racesDeniedKey revokes leases while the key is being put on them.
func racesDeniedKey(t *testing.T, client *clientv3.Client, key, other string) {
	var took time.Duration // by a revoke that nothing got in the way of
	for i := range 40 {
		id, key := grant(t, client, 600), fmt.Sprint(key, i)
		put(t, client, other, "", clientv3.WithLease(id)) // so that the shard has its part
		var attached error
		var attaching sync.WaitGroup
		began := time.Now()
		if i%20 > 0 {
			attaching.Go(func() {
				time.Sleep(time.Duration(i%20-1) * took / 20)
				_, attached = client.Put(within(t), key, "", clientv3.WithLease(id))
			})
		}
		_, revoked := client.Revoke(within(t), id)
		if attaching.Wait(); i%20 == 0 {
			must(t, revoked)
			took = time.Since(began)
		} else if revoked == nil && !errors.Is(attached, rpctypes.ErrLeaseNotFound) {
			t.Fatalf("the put of %s gave %v, and the revoke %v", key, attached, revoked)
		} else if revoked != nil {
			put(t, client, other, "", clientv3.WithLease(id))
		}
	}
}

const deniedDeletes = `admission: {rules: [{prefix: /registry/pods/bank/, verbs: [delete], deny: true},
  {prefix: /registry/events/bank/, verbs: [delete], deny: true}, {prefix: /registry/secrets/, verbs: [delete], deny: true}]}`

func TestARevokeDeletesNoDeniedKey(t *testing.T) {
	t.Parallel()
	const layout = "shards: [pods, nodes, {name: events, stripes: 2, replicas: 1}]\nlanes: [{name: main, unified: true}, {name: own, shards: [default, events]}]\n"
	cluster := harness.Start(t, harness.Options{Config: layout + deniedDeletes})
	unified, own := cluster.Client(""), cluster.Client("default")
	for key, want := range map[string]error{"/registry/pods/bank/a": rpctypes.ErrPermissionDenied, nodeKey: nil} {
		id := grant(t, unified, 600)
		put(t, unified, key, "", clientv3.WithLease(id))
		if _, err := own.Revoke(within(t), id); !errors.Is(err, want) {
			t.Errorf("revoking the lease of %s on the default shard's port: %v", key, err)
		}
	}
	t.Run("in the lease's shard", func(t *testing.T) { revokesDeniedKey(t, unified, "/registry/secrets/ns/", nodeKey) })
	t.Run("in another", func(t *testing.T) { revokesDeniedKey(t, unified, "/registry/pods/bank/", podKey) })
	t.Run("in a striped one", func(t *testing.T) { revokesDeniedKey(t, unified, "/registry/events/bank/a", "/registry/events/ns/a") })
	t.Run("on a striped one's port", func(t *testing.T) {
		revokesDeniedKey(t, cluster.Client("events"), "/registry/events/bank/b", "/registry/events/ns/b")
	})
}

func TestALeasesIDIsRefusedWhileItsKeysRemainInAShardThatIsDown(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: pods, replicas: 1}, {name: default, replicas: 1}]"})
	client := cluster.Client("")
	id := grant(t, client, 5)
	renewing, stop := context.WithCancel(t.Context())
	defer stop()
	_, err := client.KeepAlive(renewing, id)
	must(t, err)
	put(t, client, podKey, "", clientv3.WithLease(id))
	cluster.Pause("pods-1")
	stop()
	eventually(t, "the lease to expire", func() bool {
		listed, err := client.Leases(within(t))
		must(t, err)
		return len(listed.Leases) == 0
	})
	if err := grantID(within(t), client, int64(id), 600); !errors.Is(err, rpctypes.ErrNoLeader) {
		t.Errorf("a grant of its ID, while its keys may remain: %v", err)
	}
	cluster.Resume("pods-1")
	eventually(t, "the key to go", func() bool { return get(t, client, podKey).Count == 0 })
	must(t, grantID(within(t), client, int64(id), 600))
}

func TestAReadOfItsKeySettlesACanceledRevoke(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [pods, {name: events, stripes: 2, replicas: 1}]\n" +
		"lanes: [{name: main, unified: true}, {name: own, shards: [default]}]"})
	unified := cluster.Client("")
	revokers := []*clientv3.Client{unified, cluster.Client("default")}
	for _, revoker := range revokers { // a striped shard refuses a revoke that it could not settle
		id := grant(t, unified, 600)
		put(t, unified, eventKey, "", clientv3.WithLease(id))
		_, err := revoker.Revoke(within(t), id)
		must(t, err)
	}
	var found []string
	keys := []string{podKey, "/registry/events/ns/e"}
	for i := range 120 {
		id, key := grant(t, unified, 600), fmt.Sprint(keys[i%2], i)
		put(t, unified, key, "", clientv3.WithLease(id))
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Duration(i/4)*300*time.Microsecond, cancel)
		_, _ = pb.NewLeaseClient(revokers[i/2%2].ActiveConnection()).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: int64(id)}) // the read tells
		if get(t, unified, key).Count > 0 {
			found = append(found, key)
		}
	}
	expectKept(t, unified, found)
}

func TestAHolderAnswersReadsWhileItsHomeIsDown(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: pods, replicas: 1}, {name: default, replicas: 1}]"})
	client := cluster.Client("")
	put(t, client, podKey, "", clientv3.WithLease(grant(t, client, 600)))
	cluster.Pause("default-1")
	defer cluster.Resume("default-1")
	began := time.Now()
	for range 20 {
		if get(t, client, podKey).Count == 0 {
			t.Fatal("the key of a lease that lives is gone")
		}
	}
	if took := time.Since(began); took > 10*time.Second {
		t.Errorf("20 reads took %v, though none should wait", took)
	}
}

// Only one of the two can have its way: the shard's own lease, or the part that the write needs.
func TestAWriteRacesWithAGrantOfItsLeasesIDInItsShard(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [pods, {name: events, stripes: 2}]"})
	unified := cluster.Client("")
	for shard, prefix := range map[string]string{"pods": podKey, "events": eventKey} {
		own := cluster.Client(shard)
		t.Run(shard, func(t *testing.T) {
			const rounds = 60
			var took time.Duration // by a write that made a part
			for round := range int64(rounds) {
				id, key := int64(len(shard))*rounds+round, fmt.Sprint(prefix, round)
				lease := clientv3.WithLease(clientv3.LeaseID(id))
				write := clientv3.OpPut(key, "", lease)
				if round%2 == 1 {
					write = clientv3.OpTxn(nil, []clientv3.Op{write}, nil)
				}
				must(t, grantID(within(t), unified, id, 600))
				granted, began := make(chan error, 1), time.Now()
				grant := func() { granted <- grantID(within(t), own, id, 600) }
				if round > 0 {
					time.AfterFunc(took*time.Duration(round%20)/40, grant)
				}
				_, writeErr := unified.Do(within(t), write)
				if writeErr == nil {
					took = time.Since(began)
				}
				if round == 0 {
					grant()
				}
				grantErr := <-granted
				if (writeErr == nil) == (grantErr == nil) || !errors.Is(errors.Join(writeErr, grantErr), rpctypes.ErrLeaseExist) {
					t.Fatalf("the write gave %v, and the grant %v", writeErr, grantErr)
				}
				if grantErr == nil {
					put(t, own, key, "", lease)
				}
				listed, err := unified.TimeToLive(within(t), clientv3.LeaseID(id), clientv3.WithAttachedKeys())
				if must(t, err); (len(listed.Keys) == 1) != (writeErr == nil) {
					t.Fatalf("the write gave %v, and its lease has the keys %q", writeErr, listed.Keys)
				}
			}
		})
	}
}

const loneShards = "shards: [{name: pods, replicas: 1}, {name: nodes, replicas: 1}, {name: default, replicas: 1}]"

// A shard's clock stands still while it is down, so the default shard comes back with time left on the lease.
func TestALeaseWhosePartHasExpiredIsRenewedNoMore(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: loneShards})
	client := cluster.Client("")
	renewed, asked := grant(t, client, 8), grant(t, client, 8)
	for _, id := range []clientv3.LeaseID{renewed, asked} {
		put(t, client, fmt.Sprint(podKey, id), "", clientv3.WithLease(id))
		put(t, client, fmt.Sprint(defaultKey, id), "", clientv3.WithLease(id))
	}
	cluster.Pause("default-1")
	eventually(t, "the keys to expire by themselves", func() bool { return get(t, client, podKey, clientv3.WithPrefix()).Count == 0 })
	resumeAtEveryRouter(t, cluster, "default-1", defaultKey)
	if alive, err := client.KeepAliveOnce(within(t), renewed); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
		t.Errorf("a keep-alive gave %v, %v", alive, err)
	}
	if left, err := client.TimeToLive(within(t), asked); err != nil || left.TTL != -1 {
		t.Errorf("TimeToLive gave %v, %v", left, err)
	}
	if get(t, client, defaultKey, clientv3.WithPrefix()).Count > 0 {
		t.Error("a lease that is said to have ended has a key")
	}
}

func TestAShardThatIsDownFailsOnlyTheKeepAlivesOfLeasesThatItHasAPartOf(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: loneShards})
	client := cluster.Client("")
	stuck, sound := leaseWith(t, client, podKey), leaseWith(t, client, nodeKey)
	stream, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(within(t))
	must(t, err)
	cluster.Pause("pods-1")
	alone := make(chan error, 1)
	go func() {
		stream, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(within(t))
		if err == nil {
			_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(stuck)}) // Recv has the error
			_, err = stream.Recv()
		}
		alone <- err
	}()
	for rounds, after := 0, 0; after < 3; rounds++ {
		if after += len(alone); after > 0 && rounds < 2 {
			t.Fatal("the other lease's answers waited for the failure")
		}
		for _, id := range []clientv3.LeaseID{stuck, sound} {
			must(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(id)}))
		}
		if renewed, err := stream.Recv(); err != nil || renewed.ID != int64(sound) || renewed.TTL != 600 {
			t.Fatalf("the stream gave %v, %v", renewed, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
	if err := <-alone; !errors.Is(err, rpctypes.ErrGRPCTimeout) {
		t.Errorf("on a stream of its own, the keep-alive gave %v", err)
	}
	resumeAtEveryRouter(t, cluster, "pods-1", podKey)
	if _, err := client.KeepAliveOnce(within(t), stuck); err != nil || get(t, client, podKey).Count == 0 {
		t.Errorf("the lease has not outlasted the outage: %v", err)
	}
}
