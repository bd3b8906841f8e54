package etcdapi

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
)

func TestAWatchOfOneKeyNeedsOnlyItsStripe(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 3, replicas: 1}, {name: default, replicas: 1}]", Args: []string{"--no-restart"}})
	router := cluster.Endpoints("events")[0]
	client, stranded, spared, earlier := cluster.Dial(nil, router), keyInStripe(1, 0), keyInStripe(0, 0), keyInStripe(2, 0)
	lease := grant(t, client, 3600)
	first := put(t, client, stranded, "v", clientv3.WithLease(lease))
	put(t, client, earlier, "v")
	watch := func(key string, options ...clientv3.OpOption) clientv3.WatchChan {
		w := client.Watch(t.Context(), key, append(options, clientv3.WithCreatedNotify())...)
		<-w
		return w
	}
	wide, narrow := watch(events, clientv3.WithPrefix()), watch(spared)
	watch(stranded)

	cluster.Kill("events-s1-1")
	_, err := client.Revoke(within(t), lease) // which gets a revision in the dead stripe, since that has only just reported
	must(t, err)
	written := put(t, client, spared, "v")
	watch(events+"shop/", clientv3.WithPrefix(), clientv3.WithRev(first))
	resumed := watch(earlier, clientv3.WithRev(first))
	for name, w := range map[string]clientv3.WatchChan{"current": narrow, "resumed": resumed} {
		select {
		case got := <-w:
			if len(got.Events) != 1 {
				t.Errorf("the %s watch got %+v", name, got)
			}
		case <-within(t).Done():
			t.Errorf("the %s watch of a live stripe's key waits", name)
		}
	}

	alone := cluster.Dial(nil, router)
	progress := alone.Watch(t.Context(), spared, clientv3.WithCreatedNotify())
	<-progress
	must(t, alone.RequestProgress(t.Context()))
	select {
	case got := <-progress:
		if !got.IsProgressNotify() || got.Header.Revision < written {
			t.Errorf("a progress request after revision %d got %+v", written, got)
		}
	case <-within(t).Done():
		t.Error("a stream with one key of a live stripe got no answer to its progress request")
	}

	cluster.Restart("events-s1-1")
	if got := nextEvents(t, wide, 2); got[0].Kv.ModRevision != written && got[1].Kv.ModRevision != written || got[0].Kv.ModRevision >= got[1].Kv.ModRevision {
		t.Errorf("the wide watch went on with %v", got)
	}
}
