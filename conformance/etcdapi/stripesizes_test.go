package etcdapi

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"

	"example.com/keyspace.git/conformance/harness"
)

// Each stripe's part of these keys fits in a reply, and all of them do not.
func TestAStripedShardHasOneLimitForAReply(t *testing.T) {
	t.Parallel()
	const keys, prefix = 100, events + "large/"
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 3, replicas: 1, budget: 2GiB}, {name: default, replicas: 1}]"})
	client, filler := cluster.Client("events"), strings.Repeat("x", 1400<<10)
	ctx, cancel := context.WithTimeout(t.Context(), 4*harness.Patience)
	defer cancel()
	fill := func(name func(int) string) (newestFirst []string, revision int64) {
		for i := range keys {
			newestFirst, revision = append(newestFirst, name(i)), put(t, client, name(i), fmt.Sprintf("%03d", i)+filler)
		}
		slices.Reverse(newestFirst)
		return newestFirst, revision
	}
	_, last := fill(func(i int) string { return fmt.Sprint(prefix, i) })

	t.Run("a range delete with too much prev_kv deletes nothing", func(t *testing.T) {
		_, err := client.Delete(ctx, prefix, clientv3.WithPrefix(), clientv3.WithPrevKV())
		if left := get(t, client, prefix, clientv3.WithPrefix(), clientv3.WithCountOnly()).Count; left != keys {
			t.Errorf("%d keys are left after %v", left, err)
		}
		expectStatus(t, err, codes.ResourceExhausted, "too large")
	})

	t.Run("a watch is told of a revision that is too large", func(t *testing.T) {
		_, err := client.Delete(ctx, prefix, clientv3.WithPrefix())
		must(t, err)
		if got := <-client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(last+1)); got.CompactRevision <= last {
			t.Errorf("got %d events and %v, want a compaction", len(got.Events), got.Err())
		}
	})

	newest, last := fill(func(i int) string { return keyInStripe(0, i) })
	t.Run("a sorted list needs room only for its limit", func(t *testing.T) {
		for _, target := range []clientv3.SortTarget{clientv3.SortByModRevision, clientv3.SortByValue} {
			list, err := client.Get(ctx, events, clientv3.WithPrefix(), clientv3.WithSort(target, clientv3.SortDescend), clientv3.WithLimit(32))
			must(t, err)
			if !slices.Equal(keysOf(list), newest[:32]) || !list.More || list.Count != keys || string(list.Kvs[1].Value) != "098"+filler {
				t.Errorf("by %d: got %v of %d", target, keysOf(list), list.Count)
			}
		}
		_, err := client.Get(ctx, events, clientv3.WithPrefix(), clientv3.WithSort(clientv3.SortByModRevision, clientv3.SortDescend))
		expectStatus(t, err, codes.ResourceExhausted, "too large")
	})

	t.Run("one stripe may have all of a revision that fits", func(t *testing.T) {
		slices.Sort(newest)
		_, err := client.Delete(ctx, newest[0], clientv3.WithRange(newest[40]))
		must(t, err)
		nextEvents(t, client.Watch(ctx, events, clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(last+1)), 40)
	})
}
