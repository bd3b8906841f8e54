package etcdapi

import (
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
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

func TestAStripesLastReplicaDeletesKeysAtTheRevokesRevision(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 3}, {name: default, replicas: 1}]", Args: []string{"--no-restart"}})
	reader, spared, stranded := cluster.Client("events"), keyInStripe(0, 0), keyInStripe(1, 0)
	revokeWithoutQuorum := func(client *clientv3.Client) error {
		id := grant(t, client, 600)
		expectServed(t, client, clientv3.OpPut(stranded, "", clientv3.WithLease(id)))
		last := put(t, client, spared, "", clientv3.WithLease(id))
		var followers []string
		for _, r := range harness.Shard(cluster.WaitReady(), "events").Replicas {
			if *r.Stripe == 1 && r.Role != "leader" {
				followers = append(followers, r.ID)
			}
		}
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
