package etcdapi

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

const events = "/registry/events/"

// keyInStripe returns the nth key that a stripe of three holds.
func keyInStripe(stripe, n int) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint(events, "shop/", i); topology.StripeOf([]byte(key), 3) == stripe {
			if n--; n < 0 {
				return key
			}
		}
	}
}

func nextEvents(t *testing.T, watch clientv3.WatchChan, n int) (got []*clientv3.Event) {
	t.Helper()
	for len(got) < n {
		response, open := <-watch
		if must(t, response.Err()); !open {
			t.Fatalf("the watch ended after %d events of %d", len(got), n)
		}
		got = append(got, response.Events...)
	}
	return got
}

func TestStripedShardIsOneEtcd(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 3, replicas: 1}, {name: default, replicas: 1}]"})
	client, unified := cluster.Client("events"), cluster.Client("")

	t.Run("lists of many pages, and their past", func(t *testing.T) {
		var keys []string
		var before int64
		for i := range 150 {
			keys = append(keys, fmt.Sprintf("%sbig/%03d", events, i))
			before = put(t, client, keys[i], strings.Repeat("x", []int{10, 100_000}[i/10%2]))
		}
		deleted, err := client.Delete(within(t), keys[20], clientv3.WithRange(keys[140]), clientv3.WithPrevKV())
		must(t, err)
		if deleted.Deleted != 120 || len(deleted.PrevKvs) != 120 {
			t.Errorf("deleted %d keys and returned %d, want 120", deleted.Deleted, len(deleted.PrevKvs))
		}
		for _, limit := range []int{0, 1, 77, 149, 150, 151} {
			list := get(t, client, events+"big/", clientv3.WithPrefix(), clientv3.WithRev(before), clientv3.WithLimit(int64(limit)))
			want := keys
			if limit > 0 {
				want = keys[:min(limit, 150)]
			}
			if !slices.Equal(keysOf(list), want) || list.Count != 150 || list.More != (len(want) < 150) {
				t.Errorf("limit %d: got %d keys of %d, more %v", limit, len(list.Kvs), list.Count, list.More)
			}
		}
		for i, e := range nextEvents(t, client.Watch(within(t), events, clientv3.WithPrefix(), clientv3.WithRev(before+1)), 120) {
			if string(e.Kv.Key) != keys[20+i] || e.Kv.ModRevision != deleted.Header.Revision {
				t.Fatalf("event %d is %s at %d, want %s at %d", i, e.Kv.Key, e.Kv.ModRevision, keys[20+i], deleted.Header.Revision)
			}
		}
	})

	t.Run("a lease ends in one revision, also one of the unified port", func(t *testing.T) {
		for _, via := range []*clientv3.Client{client, unified} {
			lease, last := grant(t, via, 3600), int64(0)
			for stripe := range 3 {
				last = put(t, via, keyInStripe(stripe, 0), "v", clientv3.WithLease(lease))
			}
			held, err := via.TimeToLive(within(t), lease, clientv3.WithAttachedKeys())
			must(t, err)
			_, err = via.Revoke(within(t), lease)
			must(t, err)
			left := get(t, via, events+"shop/", clientv3.WithPrefix()).Count
			ended := nextEvents(t, client.Watch(within(t), events, clientv3.WithPrefix(), clientv3.WithRev(last+1)), 3)
			if len(held.Keys) != 3 || left != 0 || ended[0].Kv.ModRevision != ended[2].Kv.ModRevision {
				t.Errorf("the lease had %d keys, left %d, and ended in %v", len(held.Keys), left, ended)
			}
		}
	})

	t.Run("a transaction over two stripes is refused whole", func(t *testing.T) {
		_, err := client.Txn(within(t)).Then(clientv3.OpPut(keyInStripe(0, 1), "v"), clientv3.OpPut(keyInStripe(1, 1), "v")).Commit()
		expectStatus(t, err, codes.InvalidArgument, "within one stripe")
		if n := get(t, client, events+"shop/", clientv3.WithPrefix()).Count; n != 0 {
			t.Errorf("it wrote %d keys", n)
		}
	})

	t.Run("status has one shard", func(t *testing.T) {
		status := cluster.Status()
		shard := harness.Shard(status, "events")
		if len(status.Shards) != 2 || len(shard.Replicas) != 3 || len(shard.Order) != 1 || *shard.Replicas[2].Stripe != 2 {
			t.Errorf("got %+v", status.Shards)
		}
	})
}

func TestAStripeThatIsDownStopsOnlyItsKeys(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 3}, {name: default, replicas: 1}]", Args: []string{"--no-restart"}})
	client, stripe := cluster.Client("events"), []string{"events-s1-1", "events-s1-2", "events-s1-3"}
	watch := client.Watch(t.Context(), events, clientv3.WithPrefix(), clientv3.WithCreatedNotify())
	<-watch
	lease, stranded, spared := grant(t, client, 3600), keyInStripe(1, 0), keyInStripe(0, 0)
	put(t, client, stranded, "v", clientv3.WithLease(lease))
	put(t, client, spared, "v", clientv3.WithLease(lease))
	nextEvents(t, watch, 2)

	cluster.Kill(stripe...)
	status := cluster.WaitFor("the shard to be down", func(s adminapi.Status) bool { return !harness.Shard(s, "events").Healthy })
	expectWords(t, harness.Shard(status, "events").Problem, "events-s1")
	for what, op := range map[string]clientv3.Op{
		"put": clientv3.OpPut(stranded, "lost"), "list": clientv3.OpGet(events, clientv3.WithPrefix()),
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		if _, err := client.Do(ctx, op); err == nil {
			t.Errorf("the %s succeeded", what)
		}
		cancel()
	}
	if _, err := client.Delete(within(t), events, clientv3.WithPrefix()); rpctypes.Error(err) != rpctypes.ErrNoLeader { //nolint:errorlint // clientv3 compares so
		t.Errorf("the range delete got %v, want no leader", err)
	}

	later := grant(t, client, 3600)
	written := put(t, client, keyInStripe(2, 0), "v", clientv3.WithLease(later))
	if got := nextEvents(t, watch, 1); got[0].Kv.ModRevision != written {
		t.Errorf("the watch went on with %v", got)
	}

	_, err := client.Revoke(within(t), lease)
	must(t, err)
	written = put(t, client, keyInStripe(2, 0), "v")
	if n := get(t, client, spared).Count; n != 0 {
		t.Error("the key of a revoked lease is left in a stripe that is up")
	}
	expectSilence(t, watch)

	cluster.Restart(stripe...)
	cluster.WaitReady()
	if n := get(t, client, stranded).Count; n != 0 {
		t.Error("the key of a revoked lease came back with its stripe")
	}
	got := nextEvents(t, watch, 3)
	if got[0].Type != clientv3.EventTypeDelete || got[1].Kv.ModRevision != got[0].Kv.ModRevision || got[2].Kv.ModRevision != written {
		t.Errorf("the watch got %v", got)
	}
	put(t, client, stranded, "v", clientv3.WithLease(later))
}

// BenchmarkIdleStripes reports the median times of one call after another, and of a put's way to a watcher.
func BenchmarkIdleStripes(b *testing.B) {
	for _, stripes := range []int{1, 3} {
		b.Run(fmt.Sprint(stripes), func(b *testing.B) {
			cluster := harness.Start(b, harness.Options{Config: fmt.Sprintf("shards: [{name: events, stripes: %d}, {name: default, replicas: 1}]", stripes)})
			client, took := cluster.Client("events"), map[string][]time.Duration{}
			watch := client.Watch(b.Context(), events, clientv3.WithPrefix(), clientv3.WithCreatedNotify())
			<-watch
			for i := 0; b.Loop(); i++ {
				key, began := fmt.Sprint(events, i), time.Now()
				timed := func(what string, op clientv3.Op) {
					began = time.Now()
					if _, err := client.Do(b.Context(), op); err != nil {
						b.Fatal(err)
					}
					took[what] = append(took[what], time.Since(began))
				}
				timed("put", clientv3.OpPut(key, "v"))
				<-watch
				took["watched"] = append(took["watched"], time.Since(began))
				timed("get", clientv3.OpGet(key))
				timed("list", clientv3.OpGet(events, clientv3.WithPrefix(), clientv3.WithLimit(10)))
			}
			b.ReportMetric(0, "ns/op")
			for what, times := range took {
				slices.Sort(times)
				b.ReportMetric(times[len(times)/2].Seconds()*1e6, what+"-µs")
			}
		})
	}
}
