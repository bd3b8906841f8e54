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
	knownbug.Shows(t, "A revoked lease's keys can exist at a later write's revision", left)
}
