package etcdapi

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica/faults"
)

func TestNoRevisionAfterALeasesEndHasItsKeyInAStripeThatWasAway(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 3, replicas: 1}, {name: default, replicas: 1}]"})
	client := cluster.Client("events")
	revoked, expiring := grant(t, client, 600), grant(t, client, 4)
	renewing, stopRenewing := context.WithCancel(t.Context())
	defer stopRenewing()
	_, err := client.KeepAlive(renewing, expiring)
	must(t, err)
	put(t, client, keyInStripe(1, 0), "", clientv3.WithLease(revoked))
	put(t, client, keyInStripe(1, 1), "", clientv3.WithLease(expiring))
	cluster.Pause("events-s1-1")
	time.Sleep(2 * time.Second) // until the stripe counts as away
	stopRenewing()
	must(t, revokeOnce(within(t), client, revoked))
	cluster.WaitFor("the lease to expire", func(adminapi.Status) bool {
		left, err := client.TimeToLive(within(t), expiring)
		return err == nil && left.TTL == -1
	})
	later := put(t, client, keyInStripe(0, 0), "")
	cluster.Resume("events-s1-1")
	for _, key := range []string{keyInStripe(1, 0), keyInStripe(1, 1)} {
		expectServed(t, client, clientv3.OpGet(key))
		if get(t, client, key, clientv3.WithRev(later)).Count > 0 {
			t.Errorf("%s exists at revision %d, which a later put got", key, later)
		}
	}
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
		must(t, revokeWithoutQuorum(cluster.Client(port)))
	}
}

func TestANewRouterFollowsAStripesLastReplica(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 3}, {name: default, replicas: 1}]", Args: []string{"--no-restart"}})
	client := cluster.Client("events")
	id := grant(t, client, 600)
	expectServed(t, client, clientv3.OpPut(keyInStripe(1, 0), "", clientv3.WithLease(id)))
	_, followers := replicasOfStripe(cluster, 1)
	var routers []string
	for _, r := range cluster.Status().Routers {
		routers = append(routers, r.ID)
	}
	cluster.Kill(slices.Concat(followers, routers)...)
	time.Sleep(3 * time.Second) // until the stripe counts as away
	cluster.Restart(routers...)
	expectServed(t, client, clientv3.OpGet(keyInStripe(1, 0), clientv3.WithSerializable()))
	expectServed(t, client, clientv3.OpPut(keyInStripe(0, 0), ""))
	before := put(t, client, keyInStripe(0, 0), "")
	must(t, revokeOnce(within(t), client, id))
	put(t, client, keyInStripe(0, 0), "")
	next := nextEvents(t, client.Watch(within(t), events, clientv3.WithPrefix(), clientv3.WithRev(before+1)), 1)[0]
	if next.Type != clientv3.EventTypeDelete || string(next.Kv.Key) != keyInStripe(1, 0) {
		t.Errorf("after a Revoke, a watch first got %v", next)
	}
}

func TestAWatchWaitsForALeasesEndWhileAStripesLastReplicaCannotHearOfIt(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 3}, {name: default, replicas: 1}]", Args: []string{"--no-restart"}, Faults: true})
	client := cluster.Client("events")
	id := grant(t, client, 600)
	expectServed(t, client, clientv3.OpPut(keyInStripe(1, 0), "", clientv3.WithLease(id)))
	last := get(t, client, keyInStripe(1, 0)).Kvs[0].ModRevision
	survivor, followers := replicasOfStripe(cluster, 1)
	switches := faults.For(filepath.Join(cluster.Dir, "run"), survivor)
	must(t, switches.Set(faults.Unordered))
	cluster.Kill(followers...)
	time.Sleep(2 * time.Second) // until the stripe counts as away
	must(t, revokeOnce(within(t), client, id))
	later := put(t, client, keyInStripe(0, 0), "")
	watch := client.Watch(t.Context(), events, clientv3.WithPrefix(), clientv3.WithRev(last+1))
	expectSilence(t, watch)
	must(t, switches.Set())
	if got := nextEvents(t, watch, 2); got[0].Type != clientv3.EventTypeDelete || got[1].Kv.ModRevision != later {
		t.Errorf("the watch got %v", got)
	}
}

func expectSilence(t *testing.T, watch clientv3.WatchChan) {
	t.Helper()
	select {
	case got := <-watch:
		t.Fatalf("a watch passed the end of a lease whose keys are out of reach: %+v", got)
	case <-time.After(time.Second):
	}
}
