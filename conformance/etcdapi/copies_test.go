package etcdapi

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/replica/faults"
	"example.com/keyspace.git/internal/router/shardclient"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// In this layout the default shard's port is on routers that serve no other shard.
const lanesApart = "shards: [pods, nodes]\nlanes: [{name: main, unified: true}, {name: own, shards: [default]}]\n"

func grantID(ctx context.Context, c *clientv3.Client, id, ttl int64) error {
	_, err := pb.NewLeaseClient(c.ActiveConnection()).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: id, TTL: ttl})
	return rpctypes.Error(err)
}

func TestALeaseWithCopiesHasEndedInEveryAnswerOrInNone(t *testing.T) {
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

func TestCopiesWithNoKeyLeaveTheirShardRoom(t *testing.T) {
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

// revokesDeniedKey has a client that may not delete a key revoke leases while that key is being put on them. It may delete the other key.
func revokesDeniedKey(t *testing.T, client *clientv3.Client, key, other string) {
	t.Parallel()
	var took time.Duration // by a revoke that nothing got in the way of
	for i := range 40 {
		id, key := grant(t, client, 600), fmt.Sprint(key, i)
		put(t, client, other, "", clientv3.WithLease(id)) // so that the shard has its copy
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

// sealedEvents is a cluster with a striped event shard, in which a test takes the steps of a Revoke whose router dies.
type sealedEvents struct {
	*harness.Cluster
	t *testing.T
}

const sealedEventsLayout = "shards: [{name: events, stripes: 2, replicas: 1}, {name: pods, replicas: 1}, {name: default, replicas: 1}]\n" +
	"lanes: [{name: main, unified: true}, {name: own, shards: [events]}]"

func startSealedEvents(t *testing.T) sealedEvents {
	t.Parallel()
	return sealedEvents{harness.Start(t, harness.Options{Config: sealedEventsLayout}), t}
}

func (c sealedEvents) do(shard string, op shardapi.Op, body []byte) shardapi.Reply {
	dir, err := host.OpenDir(c.Dir)
	must(c.t, err)
	s := livecopy.Connect(dir.Cluster, dir.Cluster.Shard(shard), nil)
	defer s.Client.Close()
	if !op.IsWrite() {
		return s.Client.Read(within(c.t), shardclient.Read{Op: op, Body: body, Linearizable: true})
	}
	reply, _ := s.Do(within(c.t), op, body) // the code tells
	return reply
}

// sealOf returns the number of a shard's seal on a lease, 0 if it has none, or -1 if it does not say.
func (c sealedEvents) sealOf(shard string, id clientv3.LeaseID) int64 {
	reply := c.do(shard, shardapi.OpLeaseSealOf, codec.AppendInt(nil, int64(id)))
	if reply.Code != shardapi.OK {
		return -1
	}
	number := codec.NewReader(reply.Body)
	return number.Int()
}

// seal returns the last step.
func (c sealedEvents) seal(id clientv3.LeaseID, holder string) (revoke func() shardapi.Code) {
	sealCopy, revoke := c.sealOwner(id, holder)
	sealCopy()
	return revoke
}

// sealOwner returns the other two steps.
func (c sealedEvents) sealOwner(id clientv3.LeaseID, holder string) (sealCopy func(), revoke func() shardapi.Code) {
	own := shardapi.LeaseCopy{ID: int64(id)}
	copies, err := shardapi.ParseLeaseCopies(c.do("default", shardapi.OpLeaseShare, shardapi.LeaseCopy{ID: own.ID, Shard: holder}.Append(nil)).Body)
	must(c.t, err)
	sealed := codec.NewReader(c.do("default", shardapi.OpLeaseSeal, shardapi.LeaseSeal{LeaseCopy: own}.Append(nil)).Body)
	number := sealed.Int()
	sealCopy = func() {
		if code := c.do(holder, shardapi.OpLeaseSeal, shardapi.LeaseSeal{LeaseCopy: copies[0], Number: number}.Append(nil)).Code; code != shardapi.OK {
			c.t.Fatalf("sealing the copy gave code %d", code)
		}
	}
	return sealCopy, func() shardapi.Code {
		return c.do("default", shardapi.OpLeaseRevoke, etcdwire.AppendInt(etcdwire.AppendInt(nil, 1, own.ID), 2, number)).Code
	}
}

func TestAWriteLiftsTheSealOfARevokeWhoseRouterDied(t *testing.T) {
	t.Parallel()
	cluster := sealedEvents{harness.Start(t, harness.Options{Config: sealedEventsLayout, Faults: true}), t}
	must(t, faults.For(filepath.Join(cluster.Dir, "run"), "events-1").Set(faults.KeepSeals)) // so that only a write can
	client := cluster.Client("")
	const event = "/registry/events/ns/a"
	var putting sync.WaitGroup
	defer putting.Wait()
	for _, by := range []struct{ port, key string }{{"", event}, {"", "/in/default"}, {"events", event}} {
		id, writer := leaseWith(t, client, event), cluster.Client(by.port)
		began := time.Now()
		revoke := cluster.seal(id, "events")
		putting.Go(func() {
			if _, err := writer.Put(within(t), by.key, "", clientv3.WithLease(id)); err != nil || time.Since(began) < 3*time.Second {
				t.Errorf("a put of %s gave %v after %v, and a far client's revoke may need 3 s", by.key, err, time.Since(began))
			}
			if code := revoke(); code != shardapi.LeaseChanged {
				t.Errorf("after a put of %s on the port %q, the late revoke gave code %d", by.key, by.port, code)
			}
		})
	}
}

func TestOnlyLinearizableReadsWaitForARevokeInDoubt(t *testing.T) {
	cluster := startSealedEvents(t)
	unified, events := cluster.Client(""), cluster.Client("events")
	const event, pod, prefix = "/registry/events/doubt/a", "/registry/pods/doubt/a", "/registry/events/sure/"
	var revokes []func() shardapi.Code
	var sealCopies []func()
	put(t, unified, prefix+"leased", "", clientv3.WithLease(grant(t, unified, 600)))
	put(t, unified, prefix+"plain", "")
	for key, holder := range map[string]string{event: "events", pod: "pods"} {
		id := grant(t, unified, 600)
		put(t, unified, key, "", clientv3.WithLease(id))
		sealCopy, revoke := cluster.sealOwner(id, holder)
		sealCopies, revokes = append(sealCopies, sealCopy), append(revokes, revoke)
	}
	podsAt, eventsAt := get(t, unified, pod).Header.Revision, get(t, events, event).Header.Revision
	cluster.Pause("default-1")
	for _, sealCopy := range sealCopies { // only now, when no holder's leader can lift them
		sealCopy()
	}
	var reading sync.WaitGroup
	for name, read := range map[string]struct {
		client *clientv3.Client
		op     clientv3.Op
	}{
		"a get":                           {unified, clientv3.OpGet(pod)},
		"a count":                         {unified, clientv3.OpGet("/registry/pods/", clientv3.WithPrefix(), clientv3.WithCountOnly())},
		"a get beside a put":              {unified, clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpPut(podKey, ""), clientv3.OpGet(pod)}, nil)},
		"a swap that fails":               {unified, clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Version(pod), "=", 0)}, []clientv3.Op{clientv3.OpPut(pod, "")}, nil)},
		"a get at a revision":             {unified, clientv3.OpGet(pod, clientv3.WithRev(podsAt))},
		"a list of stripes at a revision": {events, clientv3.OpGet("/registry/events/", clientv3.WithPrefix(), clientv3.WithRev(eventsAt))},
		"a get of a stripe":               {events, clientv3.OpGet(event)},
		"a get of another key":            {unified, clientv3.OpGet(podKey)},
		"a conflict on another key":       {unified, clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(podKey), "=", 1)}, []clientv3.Op{clientv3.OpPut(podKey, "")}, nil)},
		"a health check":                  {events, clientv3.OpGet("health")},
		"a list of other keys":            {events, clientv3.OpGet(prefix, clientv3.WithPrefix())},
		"a list of stripes":               {events, clientv3.OpGet("/registry/events/", clientv3.WithPrefix())},
	} {
		reading.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
			defer cancel()
			if _, err := read.client.Do(ctx, read.op); err == nil {
				t.Errorf("%s was answered, though a revoke is in doubt", name)
			}
		})
	}
	put(t, unified, podKey, "")
	if revision := get(t, events, "/registry/health").Header.Revision; revision != 0 {
		t.Errorf("kube-apiserver's probe has revision %d, though a revoke is in doubt", revision)
	}
	get(t, events, prefix+"leased", clientv3.WithSerializable())
	if got := get(t, events, prefix, clientv3.WithPrefix(), clientv3.WithSerializable()); got.Count != 2 {
		t.Errorf("a serializable list found %d", got.Count)
	}
	reading.Wait()
	cluster.Resume("default-1")
	if get(t, events, event).Count+get(t, unified, pod).Count != 2 {
		t.Fatal("the key of a lease that lives is gone")
	}
	for _, revoke := range revokes {
		if code := revoke(); code != shardapi.LeaseChanged {
			t.Errorf("after a read had found its key, the late revoke gave code %d", code)
		}
	}
}

func TestARevokeThatCannotReachAKeyIsNotApplied(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: pods, replicas: 1}, {name: default, replicas: 1}]"})
	client := cluster.Client("")
	id, unshared := grant(t, client, 600), grant(t, client, 600)
	put(t, client, podKey, "", clientv3.WithLease(id))
	cluster.Pause("pods-1")
	if _, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseRevoke(within(t), &pb.LeaseRevokeRequest{ID: int64(id)}); !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
		t.Fatalf("a revoke whose key cannot be deleted: %v", err)
	}
	_, err := client.Revoke(within(t), unshared)
	must(t, err)
	cluster.Resume("pods-1")
	if get(t, client, podKey).Count == 0 {
		t.Fatal("the key of a refused revoke is gone")
	}
	if left, err := client.TimeToLive(within(t), id); err != nil || left.TTL == -1 {
		t.Fatalf("a refused revoke has ended the lease: %v, %v", left, err)
	}
	_, err = client.Revoke(within(t), id)
	if must(t, err); get(t, client, podKey).Count > 0 {
		t.Error("the key outlives the revoke")
	}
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
		left, err := client.TimeToLive(within(t), id)
		must(t, err)
		return left.TTL == -1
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
	found := map[string]clientv3.LeaseID{}
	keys := []string{podKey, "/registry/events/ns/e"}
	for i := range 120 {
		id, key := grant(t, unified, 600), fmt.Sprint(keys[i%2], i)
		put(t, unified, key, "", clientv3.WithLease(id))
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Duration(i/4)*300*time.Microsecond, cancel)
		_, _ = pb.NewLeaseClient(revokers[i/2%2].ActiveConnection()).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: int64(id)}) // the read tells
		if get(t, unified, key).Count > 0 {
			found[key] = id
		}
	}
	for key, id := range found {
		if left, err := unified.TimeToLive(within(t), id); err != nil || left.TTL == -1 {
			t.Errorf("a read found %s, and the revoke was applied all the same: %v", key, err)
		}
	}
}

func TestAHolderAnswersReadsWhileItsLenderIsDown(t *testing.T) {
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

// Only one of the two can have its way: the shard's own lease, or the copy that the write needs.
func TestAWriteRacesWithAGrantOfItsLeasesIDInItsShard(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [pods, {name: events, stripes: 2}]"})
	unified := cluster.Client("")
	for shard, prefix := range map[string]string{"pods": podKey, "events": eventKey} {
		own := cluster.Client(shard)
		t.Run(shard, func(t *testing.T) {
			const rounds = 60
			var took time.Duration // by a write that made a copy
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
