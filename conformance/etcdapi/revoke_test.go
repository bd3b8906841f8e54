package etcdapi

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
)

const leasedEvent = "/registry/events/ns/leased"

var keysByHolder = map[string]string{"pods": podKey, "events": leasedEvent}

func startStripedEvents(t *testing.T) *harness.Cluster {
	t.Parallel()
	return harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 2, replicas: 1}, {name: pods, replicas: 1}, {name: default, replicas: 1}]\n" +
		"lanes: [{name: main, unified: true}, {name: own, shards: [events]}]"})
}

// expectKept is for keys that a read has found after their Revokes were canceled.
func expectKept(t *testing.T, client *clientv3.Client, keys []string) {
	for _, key := range keys {
		if get(t, client, key).Count == 0 {
			t.Errorf("a read found %s, and the revoke deleted it all the same", key)
		}
	}
}

func leaseWith(t *testing.T, client *clientv3.Client, key string) clientv3.LeaseID {
	id := grant(t, client, 600)
	put(t, client, key, "", clientv3.WithLease(id))
	return id
}

// revokeOnce is a Revoke that the client does not repeat.
func revokeOnce(ctx context.Context, client *clientv3.Client, id clientv3.LeaseID) error {
	_, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: int64(id)})
	return err
}

func TestTheRevisionOfAnyListSettlesACanceledRevoke(t *testing.T) {
	client := startStripedEvents(t).Client("")
	for _, prefix := range keysByHolder {
		var found []string
		for i := range 60 {
			key := fmt.Sprint(prefix, i)
			id := leaseWith(t, client, key)
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(time.Duration(i)*100*time.Microsecond, cancel)
			_ = revokeOnce(ctx, client, id)                                                    // the reads tell
			revision := get(t, client, prefix+"-other", clientv3.WithPrefix()).Header.Revision // a get of another key would settle only that
			if get(t, client, key, clientv3.WithRev(revision)).Count > 0 {
				found = append(found, key)
			}
		}
		expectKept(t, client, found)
	}
}

// The Revoke waits for the pod shard when the default shard stops.
func TestEventsAreListedThoughTheDefaultShardStopsInARevoke(t *testing.T) {
	cluster := startStripedEvents(t)
	unified, events := cluster.Client(""), cluster.Client("events")
	id := leaseWith(t, unified, leasedEvent)
	put(t, unified, podKey, "", clientv3.WithLease(id))
	cluster.Pause("pods-1")
	var revoking sync.WaitGroup
	defer revoking.Wait()
	revoking.Go(func() { _ = revokeOnce(within(t), unified, id) }) // whatever its outcome
	time.Sleep(500 * time.Millisecond)
	cluster.Pause("default-1")
	defer cluster.Resume("default-1", "pods-1")
	_, err := pb.NewKVClient(events.ActiveConnection()).Range(within(t), &pb.RangeRequest{Key: []byte("/registry/events/"), RangeEnd: []byte("/registry/events0")})
	must(t, err)
}

func TestADeadStripeStopsNoRevoke(t *testing.T) {
	cluster := startStripedEvents(t)
	client := cluster.Client("")
	const keys = 16 // some are in each stripe
	id := leaseWith(t, client, defaultKey)
	for i := range keys {
		put(t, client, fmt.Sprint(leasedEvent, i), "", clientv3.WithLease(id))
	}
	replicas := harness.Shard(cluster.Status(), "events").Replicas
	stripe := replicas[len(replicas)-1].ID
	cluster.Pause(stripe)
	time.Sleep(2 * time.Second) // until it counts as away
	if must(t, revokeOnce(within(t), client, id)); get(t, client, defaultKey).Count > 0 {
		t.Error("the lock outlives the revoke")
	}
	cluster.Resume(stripe)
	if left := get(t, client, leasedEvent, clientv3.WithPrefix()).Count; left > 0 {
		t.Errorf("%d events outlive the revoke", left)
	}
}

func TestARevokeDeletesNoKeyUnderTheCorruptAlarm(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 2, replicas: 1}, {name: pods, replicas: 1}, {name: default, replicas: 1}]"})
	client := cluster.Client("")
	for holder, key := range keysByHolder {
		id := leaseWith(t, client, key)
		_, err := changeAlarm(t, cluster.Client(holder), pb.AlarmRequest_ACTIVATE, pb.AlarmType_CORRUPT, 1)
		must(t, err)
		if err := revokeOnce(within(t), client, id); !errors.Is(err, rpctypes.ErrGRPCCorrupt) {
			t.Fatalf("revoking a lease with a key in %s: %v", holder, err)
		}
		if get(t, client, key, clientv3.WithPrefix()).Count != 1 {
			t.Errorf("%s is gone", key)
		}
	}
}

// The Revoke has 7 s, and each of its steps that waits for the client can take two pings.
func TestReadersDoNotStarveAFarClientsRevoke(t *testing.T) {
	t.Parallel()
	must(t, revokeBesideReaders(t, "{name: pods, replicas: 1}", 700*time.Millisecond, podKey))
}

func TestReadersDoNotStarveAFarClientsFirstRevokeOverClasses(t *testing.T) {
	t.Parallel()
	err := revokeBesideReaders(t, "{name: events, replicas: 1}, {name: pods, replicas: 1}", 1300*time.Millisecond, eventKey, podKey)
	must(t, err)
}

// revokeBesideReaders returns the outcome of a new connection's Revoke of a lease with some keys, which are read meanwhile.
func revokeBesideReaders(t *testing.T, shards string, ping time.Duration, keys ...string) error {
	cluster := harness.Start(t, harness.Options{Config: "shards: [" + shards + ", {name: default, replicas: 1}]"})
	near := cluster.Client("")
	far, line := dialHeld(t, cluster, cluster.Endpoints("")[0])
	id := grant(t, near, 600)
	for _, key := range keys {
		put(t, near, key, "", clientv3.WithLease(id))
	}
	get(t, far, defaultKey)
	line.lag.Store(int64(ping))
	ctx, stop := context.WithCancel(t.Context())
	var reading sync.WaitGroup
	defer reading.Wait()
	defer stop()
	for _, key := range append([]string{defaultKey}, keys...) {
		reading.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				_, _ = near.Get(ctx, key) // only to get in the way
			}
		})
	}
	revoking, cancel := context.WithTimeout(ctx, 7*time.Second)
	defer cancel()
	began := time.Now()
	err := revokeOnce(revoking, far, id)
	t.Log("the Revoke took", time.Since(began))
	for _, key := range keys {
		if err == nil && get(t, near, key).Count > 0 {
			t.Error("the key outlives the revoke")
		}
	}
	return err
}

func TestARevokeThatCannotReachAKeyIsNotApplied(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: loneShards, Args: []string{"--no-restart"}})
	client := cluster.Client("")
	id, unshared := leaseWith(t, client, podKey), grant(t, client, 600)
	put(t, client, nodeKey, "", clientv3.WithLease(id))
	put(t, client, defaultKey, "", clientv3.WithLease(id))
	cluster.Kill("pods-1")
	for range 2 {
		if err := revokeOnce(within(t), client, id); !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
			t.Fatalf("a revoke whose key cannot be deleted: %v", err)
		}
	}
	if get(t, client, nodeKey).Count+get(t, client, defaultKey).Count != 2 {
		t.Fatal("a revoke that was refused has deleted keys")
	}
	must(t, revokeOnce(within(t), client, unshared))
	cluster.Restart("pods-1")
	cluster.WaitReady()
	if get(t, client, podKey).Count != 1 { // so the router has found its shard again
		t.Fatal("a revoke that was refused has deleted the key of the shard that was down")
	}
	if err := revokeOnce(within(t), client, id); err != nil || get(t, client, podKey).Count+get(t, client, nodeKey).Count+get(t, client, defaultKey).Count > 0 {
		t.Errorf("the last revoke gave %v, or left the key", err)
	}
}
