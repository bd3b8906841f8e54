package etcdapi

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/router/leaseparts"
	"example.com/keyspace.git/internal/router/stripes"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A dyingRouter writes to no shard once a Revoke has committed, or else is about to.
type dyingRouter struct {
	stripes.Shard
	commits bool
	dead    *atomic.Bool
}

func (r dyingRouter) Do(ctx context.Context, op shardapi.Op, body []byte, ticket admission.Ticket) shardapi.Reply {
	intent, _ := etcdwire.Int(body, shardapi.IntentField)
	decides := op == shardapi.OpLeaseRevoke && intent != shardapi.NoParts || op == shardapi.OpPartEnd
	if decides && !r.commits {
		r.dead.Store(true)
	}
	if r.dead.Load() {
		return shardapi.Reply{Code: shardapi.Unknown}
	}
	reply := r.Shard.Do(ctx, op, body, ticket)
	if (decides || op == shardapi.OpLeaseRevoke) && (reply.Code == shardapi.OK || reply.Code == shardapi.LeaseNotFound) {
		r.dead.Store(true)
	}
	return reply
}

func revokeAndDie(t *testing.T, cluster *harness.Cluster, id clientv3.LeaseID, decider string, commits bool) {
	layout, err := topology.Load(filepath.Join(cluster.Dir, "cluster.yaml"))
	must(t, err)
	var dead atomic.Bool
	shards := map[string]leaseparts.Shard{}
	for _, shard := range layout.Shards {
		client := stripes.ForCommand(layout, shard, nil)
		t.Cleanup(client.Close)
		shards[shard.Name] = dyingRouter{client, commits, &dead}
	}
	home := leaseparts.Home{Name: "default", Shards: func(name string) leaseparts.Shard { return shards[name] }}
	home.Class = func(name string) topology.Class {
		if name == decider {
			return topology.Critical
		}
		return topology.Normal
	}
	eventually(t, "the revoke to get that far", func() bool {
		_, _ = home.Revoke(t.Context(), admission.Ticket{Level: admission.System, Cost: admission.Cost(0)}, int64(id), leaseparts.AnyGrant)
		return dead.Load()
	})
}

func TestARevokeIsWholeThoughItsRouterAndItsDeciderStop(t *testing.T) {
	for _, decider := range []string{"default", "leases"} {
		t.Run("before "+decider+" commits", func(t *testing.T) { interruptRevoke(t, decider, false) })
		t.Run("as "+decider+" commits", func(t *testing.T) { interruptRevoke(t, decider, true) })
	}
}

func interruptRevoke(t *testing.T, decider string, commits bool) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{
		Config: "shards: [{name: events, stripes: 2, replicas: 1}, {name: leases, replicas: 1}, {name: pods, replicas: 1}, {name: default, replicas: 1}]",
		Args:   []string{"--no-restart"},
	})
	client, keys := cluster.Client(""), map[string]string{"events": eventKey, "leases": leaseKey, "pods": podKey}
	id := grant(t, client, 600)
	for _, key := range keys {
		expectServed(t, client, clientv3.OpPut(key+"-leased", "", clientv3.WithLease(id)))
	}
	revokeAndDie(t, cluster, id, decider, commits)
	cluster.Kill(decider + "-1")
	delete(keys, decider)

	expectLeaseUnusable(t, cluster, id, keys)
	for shard, key := range keys { // other keys are written meanwhile
		expectServed(t, cluster.Client(shard), clientv3.OpPut(key+"-other", ""), clientv3.OpGet(key+"-other", clientv3.WithSerializable()))
	}
	if commits {
		expectNoRevisionBeforeTheRevoke(t, cluster, keys)
	}

	cluster.Restart(decider + "-1")
	cluster.WaitReady()
	for shard, key := range keys {
		eventually(t, "the outcome to reach the key in "+shard, func() bool {
			found, err := client.Get(within(t), key+"-l", clientv3.WithPrefix())
			return err == nil && (found.Count == 0) == commits
		})
		eventually(t, "the outcome to reach the part in "+shard, func() bool {
			_, err := client.Put(within(t), key+"-late", "", clientv3.WithLease(id))
			return commits && errors.Is(err, rpctypes.ErrLeaseNotFound) || !commits && err == nil
		})
	}
}

// expectNoRevisionBeforeTheRevoke lets a read of another key fail, but not find the lease's key at its revision.
func expectNoRevisionBeforeTheRevoke(t *testing.T, cluster *harness.Cluster, keys map[string]string) {
	var asking sync.WaitGroup
	for shard, key := range keys {
		once := clientv3.NewKVFromKVClient(pb.NewKVClient(cluster.Client(shard).ActiveConnection()), nil)
		asking.Go(func() {
			other, err := once.Get(within(t), key+"-other")
			if errors.Is(err, rpctypes.ErrNoLeader) {
				return
			}
			if err == nil {
				other, err = once.Get(within(t), key+"-leased", clientv3.WithRev(other.Header.Revision), clientv3.WithSerializable())
			}
			if err != nil || other.Count > 0 {
				t.Errorf("at the revision of a read in %s, the revoked key is %v: %v", shard, other, err)
			}
		})
	}
	asking.Wait()
}

func TestTheOnlyShardWithALeasesKeysServesThoughTheRouterAndTheHomeStopInARevoke(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: loneShards, Args: []string{"--no-restart"}})
	revokeAndDie(t, cluster, leaseWith(t, cluster.Client(""), podKey), "", false)
	cluster.Kill("default-1")
	expectServed(t, cluster.Client("pods"), clientv3.OpGet(podKey), clientv3.OpGet(podKey, clientv3.WithPrefix()))
}

func expectServed(t *testing.T, client *clientv3.Client, ops ...clientv3.Op) {
	t.Helper()
	for _, op := range ops {
		eventually(t, "an answer about "+string(op.KeyBytes()), func() bool {
			_, err := client.Do(within(t), op)
			return err == nil
		})
	}
}

func expectLeaseUnusable(t *testing.T, cluster *harness.Cluster, id clientv3.LeaseID, keys map[string]string) {
	var asking sync.WaitGroup
	for shard, key := range keys {
		once, leased := clientv3.NewKVFromKVClient(pb.NewKVClient(cluster.Client(shard).ActiveConnection()), nil), key+"-leased"
		exists := []clientv3.Cmp{clientv3.Compare(clientv3.Version(leased), ">", 0)}
		for name, op := range map[string]clientv3.Op{
			"get": clientv3.OpGet(leased), "list": clientv3.OpGet(key, clientv3.WithPrefix()), "put": clientv3.OpPut(key+"-late", "", clientv3.WithLease(id)),
			"compare": clientv3.OpTxn(exists, nil, nil), "swap": clientv3.OpTxn(exists, []clientv3.Op{clientv3.OpPut(leased, "", clientv3.WithIgnoreLease())}, nil),
		} {
			asking.Go(func() {
				r, err := once.Do(within(t), op)
				if t.Log(shard, name, err); err == nil && (op.IsPut() || op.IsGet() && r.Get().Count > 0 || op.IsTxn() && r.Txn().Succeeded) {
					t.Errorf("a %s in %s went as if the lease lived", name, shard)
				}
			})
		}
	}
	asking.Wait()
}

func TestARangeDeleteFindsNoKeyOfALeaseThatHasEnded(t *testing.T) {
	cluster := startStripedEvents(t)
	client := cluster.Client("")
	for _, key := range keysByHolder {
		for range 5 {
			id := leaseWith(t, client, key)
			revokeAndDie(t, cluster, id, "default", true)
			var deleted *clientv3.DeleteResponse
			eventually(t, "the delete to be answered", func() bool {
				var err error
				deleted, err = client.Delete(within(t), key, clientv3.WithPrefix())
				return err == nil
			})
			if deleted.Deleted > 0 {
				t.Errorf("%s was deleted after its lease had ended", key)
			}
		}
	}
}
