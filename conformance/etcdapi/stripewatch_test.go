package etcdapi

import (
	"context"
	"errors"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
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

func TestAWatchThatWaitsForADeadStripeGetsAnError(t *testing.T) {
	const least, most = 30 * time.Second, 45 * time.Second
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 3, replicas: 1}, {name: default, replicas: 1}]", Args: []string{"--no-restart"}})
	client := cluster.Client("events")
	first := put(t, client, keyInStripe(1, 0), "v")
	cluster.Kill("events-s1-1")
	put(t, client, keyInStripe(0, 0), "v")
	watch := func(ctx context.Context) clientv3.WatchChan {
		return client.Watch(ctx, events, clientv3.WithPrefix(), clientv3.WithRev(first))
	}
	began := time.Now()
	for _, w := range []clientv3.WatchChan{watch(t.Context()), watch(clientv3.WithRequireLeader(t.Context()))} {
		select {
		case got := <-w:
			if !errors.Is(got.Err(), rpctypes.ErrNoLeader) || time.Since(began) < least {
				t.Errorf("after %v the watch got %+v", time.Since(began), got)
			}
		case <-time.After(most - time.Since(began)):
			t.Fatal("the watch still waits")
		}
	}
	cluster.Restart("events-s1-1")
	if got := nextEvents(t, watch(t.Context()), 2); got[0].Kv.ModRevision != first {
		t.Errorf("a watch from revision %d went on with %v", first, got)
	}
}
