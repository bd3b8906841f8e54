package etcdapi

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/faults"
	"example.com/keyspace.git/internal/testkit/knownbug"
)

func TestNoRevisionAfterARevokeHasItsKeyInAStripeThatWasAway(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 2, replicas: 1}, {name: default, replicas: 1}]"})
	client := cluster.Client("events")
	var keys [2]string
	for i := range 32 {
		key := fmt.Sprint(eventKey, i)
		keys[topology.StripeOf([]byte(key), 2)] = key
	}
	var left error
	for pause := 2 * time.Second; left == nil && pause <= 8*time.Second; pause *= 2 { // until the stripe counts as away
		id := grant(t, client, 600)
		expectServed(t, client, clientv3.OpPut(keys[1], "", clientv3.WithLease(id)))
		cluster.Pause("events-s1-1")
		time.Sleep(pause)
		must(t, revokeOnce(within(t), client, id))
		later := put(t, client, keys[0], "")
		cluster.Resume("events-s1-1")
		if expectServed(t, client, clientv3.OpGet(keys[1])); get(t, client, keys[1]).Count > 0 {
			t.Fatal("the key outlives the revoke")
		}
		if get(t, client, keys[1], clientv3.WithRev(later)).Count > 0 {
			left = fmt.Errorf("it exists at revision %d, which a later put got", later)
		}
	}
	knownbug.Shows(t, "A revoked lease's keys can exist at a later write's revision, if no replica of their stripe answers", left)
}

func replicasOfStripe(cluster *harness.Cluster, stripe int) (leader string, followers []string) {
	for _, r := range harness.Shard(cluster.WaitReady(), "events").Replicas {
		if *r.Stripe == stripe && r.Role == "leader" {
			leader = r.ID
		} else if *r.Stripe == stripe {
			followers = append(followers, r.ID)
		}
	}
	return leader, followers
}

func TestAStripesLastReplicaDeletesKeysAtTheRevokesRevision(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 3}, {name: default, replicas: 1}]", Args: []string{"--no-restart"}})
	reader, spared, stranded := cluster.Client("events"), keyInStripe(0, 0), keyInStripe(1, 0)
	revokeWithoutQuorum := func(client *clientv3.Client) error {
		id := grant(t, client, 600)
		expectServed(t, client, clientv3.OpPut(stranded, "", clientv3.WithLease(id)))
		last := put(t, client, spared, "", clientv3.WithLease(id))
		_, followers := replicasOfStripe(cluster, 1)
		cluster.Kill(followers...)
		time.Sleep(2 * time.Second) // until the stripe counts as away
		must(t, revokeOnce(within(t), client, id))
		later := put(t, client, keyInStripe(2, 0), "")
		heard := nextEvents(t, reader.Watch(within(t), events, clientv3.WithPrefix(), clientv3.WithRev(last+1)), 2)
		cluster.Restart(followers...)
		cluster.WaitReady()
		expectServed(t, reader, clientv3.OpGet(stranded))
		if heard[0].Kv.ModRevision != heard[1].Kv.ModRevision || get(t, reader, stranded, clientv3.WithRev(later)).Count > 0 {
			return fmt.Errorf("the key outlives the revision %d, and a watch got %v", later, heard)
		}
		return nil
	}
	for _, port := range []string{"events", ""} { // on which the shard has the lease, and a part of it
		left := revokeWithoutQuorum(cluster.Client(port))
		for try := 0; left != nil && try < 2; try++ { // a replica that is starved for a second counts as down
			t.Logf("on port %q, %v", port, left)
			left = revokeWithoutQuorum(cluster.Client(port))
		}
		must(t, left)
	}
}

func TestANewRouterFollowsAStripesLastReplicaThoughAnotherStripeHasNone(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 3}, {name: default, replicas: 1}]", Args: []string{"--no-restart"}})
	client := cluster.Client("events")
	var leases []clientv3.LeaseID // several, since a replica that is starved for a second counts as down
	for n := range 3 {
		id := grant(t, client, 600)
		expectServed(t, client, clientv3.OpPut(keyInStripe(1, n), "", clientv3.WithLease(id)))
		leases = append(leases, id)
	}
	_, followers := replicasOfStripe(cluster, 1)
	leader, others := replicasOfStripe(cluster, 2)
	var routers []string
	for _, r := range cluster.Status().Routers {
		routers = append(routers, r.ID)
	}
	cluster.Kill(slices.Concat(followers, others, routers, []string{leader})...)
	time.Sleep(3 * time.Second) // until both stripes count as away
	cluster.Restart(routers...)
	expectServed(t, client, clientv3.OpGet(keyInStripe(1, 0), clientv3.WithSerializable()))
	expectServed(t, client, clientv3.OpPut(keyInStripe(0, 0), ""))
	for n, id := range leases {
		before := put(t, client, keyInStripe(0, 0), "")
		must(t, revokeOnce(within(t), client, id))
		put(t, client, keyInStripe(0, 0), "")
		next := nextEvents(t, client.Watch(within(t), events, clientv3.WithPrefix(), clientv3.WithRev(before+1)), 1)[0]
		if next.Type == clientv3.EventTypeDelete && string(next.Kv.Key) == keyInStripe(1, n) {
			return
		}
		t.Logf("after a Revoke, a watch first got %v", next)
	}
	t.Error("each key outlives its Revoke's revision")
}

func TestARevokeStopsNoWatchIfAStripesLastReplicaCannotHearOfIt(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 3}, {name: default, replicas: 1}]", Args: []string{"--no-restart"}, Faults: true})
	client := cluster.Client("events")
	id := grant(t, client, 600)
	survivor, followers := replicasOfStripe(cluster, 1)
	last := put(t, client, keyInStripe(1, 0), "") // so the survivor has the shard's revision
	must(t, faults.For(filepath.Join(cluster.Dir, "run"), survivor).Set(faults.Unordered))
	cluster.Kill(followers...)
	time.Sleep(4 * time.Second) // until the stripe counts as away
	must(t, revokeOnce(within(t), client, id))
	later := put(t, client, keyInStripe(0, 0), "")
	if got := nextEvents(t, client.Watch(within(t), events, clientv3.WithPrefix(), clientv3.WithRev(last+1)), 1)[0]; got.Kv.ModRevision != later {
		t.Errorf("the watch got %v", got)
	}
}

func TestARevokeStopsNoWatchIfAStripesLastReplicaThenFallsSilent(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 2}, {name: default, replicas: 1}]", Args: []string{"--no-restart"}})
	client := cluster.Client("events")
	var leases []clientv3.LeaseID // several, since a replica that is starved for a second counts as down
	for range 5 {
		leases = append(leases, grant(t, client, 600))
	}
	survivor, followers := replicasOfStripe(cluster, 1)
	cluster.Kill(followers...)
	time.Sleep(3 * time.Second) // until the stripe counts as away
	key := eventKey
	for topology.StripeOf([]byte(key), 2) != 0 {
		key += "x"
	}
	expectServed(t, client, clientv3.OpPut(key, ""))
	before := put(t, client, key, "")
	for _, id := range leases {
		must(t, revokeOnce(within(t), client, id))
	}
	cluster.Pause(survivor)
	later := put(t, client, key, "")
	watch := client.Watch(t.Context(), events, clientv3.WithPrefix(), clientv3.WithRev(before+1))
	var waits error
	select {
	case got := <-watch:
		t.Logf("the watch got %+v", got)
	case <-time.After(5 * time.Second):
		waits = errors.New("it got nothing for 5 s")
		cluster.Resume(survivor)
		if got := nextEvents(t, watch, 1)[0]; got.Kv.ModRevision != later {
			t.Errorf("once the survivor was back, the watch got %v", got)
		}
	}
	knownbug.Shows(t, "After a Revoke, watches of ranges wait on a router that cannot reach a stripe's survivor", waits)
}
