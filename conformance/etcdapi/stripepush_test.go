package etcdapi

import (
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
)

// With so many routers, the ordering group's followers push the frontier.
func TestManyRoutersFollowStripesWhileAFollowerOrARouterIsPaused(t *testing.T) {
	t.Parallel()
	harness.Cores(t, 2)
	cluster := harness.Start(t, harness.Options{Args: []string{"--no-restart"}, Config: `
shards: [{name: events, stripes: 2}, {name: default, replicas: 1}]
lanes: [{name: events, shards: [events], routers: 9}, {name: main, shards: [default], unified: true, routers: 1}]`})
	routers := cluster.Endpoints("events")
	writer := cluster.Dial(nil, routers[0])
	var watches []clientv3.WatchChan
	for _, router := range routers {
		watch := cluster.Dial(nil, router).Watch(t.Context(), events, clientv3.WithPrefix(), clientv3.WithCreatedNotify())
		<-watch
		watches = append(watches, watch)
	}
	// change writes to both stripes, and deletes in both, which they hear of only from the ordering group.
	change := func() (want []string) {
		keys := []string{keyInStripe(0, 0), keyInStripe(1, 0)}
		for _, key := range keys {
			want = append(want, fmt.Sprint("PUT ", put(t, writer, key, "v")))
		}
		deleted, err := writer.Delete(within(t), events, clientv3.WithPrefix())
		must(t, err)
		return append(want, fmt.Sprint("DELETE ", deleted.Header.Revision), fmt.Sprint("DELETE ", deleted.Header.Revision))
	}
	expect := func(watches []clientv3.WatchChan, want []string) {
		for router, watch := range watches {
			var got []string
			for _, e := range nextEvents(t, watch, len(want)) {
				got = append(got, fmt.Sprint(e.Type, " ", e.Kv.ModRevision))
			}
			if fmt.Sprint(got) != fmt.Sprint(want) {
				t.Fatalf("router %d delivered %v, want %v", router, got, want)
			}
		}
	}

	expect(watches, change())
	for _, replica := range harness.Shard(cluster.WaitReady(), "events").Order {
		if replica.Role != "leader" {
			cluster.Pause(replica.ID)
			expect(watches, change())
			cluster.Resume(replica.ID)
			cluster.WaitReady()
		}
	}

	const last = "events-i"
	cluster.Pause(last)
	want := change()
	expect(watches[:len(watches)-1], want)
	cluster.Resume(last)
	expect(watches[len(watches)-1:], want)
}
