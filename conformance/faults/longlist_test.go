package faults

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	switches "example.com/keyspace.git/internal/replica/faults"
)

// A list begins, and the shard then compacts past its revision for want of disk.
func TestAListAndItsWatchOutlastTheShardsOwnCompaction(t *testing.T) {
	for _, stripes := range []int{1, 2} {
		t.Run(fmt.Sprint(stripes, " stripes"), func(t *testing.T) {
			t.Parallel()
			harness.Cores(t, 1)
			config := fmt.Sprintf("shards: [{name: pods, stripes: %d}, {name: default, replicas: 1}]", stripes)
			listAcrossACompaction(t, harness.Start(t, harness.Options{Config: config, Faults: true}))
		})
	}
}

func listAcrossACompaction(t *testing.T, c *harness.Cluster) {
	const prefix, keys, rewrites = "/registry/pods/", 8, 24
	ctx, client := t.Context(), c.Client("pods")
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for i := range keys {
		must(client.Put(ctx, fmt.Sprint(prefix, i), "listed"))
	}
	first, err := client.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithLimit(1))
	must(first, err)
	listed := first.Header.Revision
	for i := range rewrites {
		must(client.Put(ctx, fmt.Sprint(prefix, i%keys), "later"))
	}

	// The first stripe's disks alone are short. A hash is of the replicated state, and so tells what that has compacted.
	for _, r := range harness.Shard(c.Status(), "pods").AllReplicas() {
		if r.Stripe == nil || *r.Stripe == 0 {
			must(nil, switches.For(filepath.Join(c.Dir, "run"), r.DataDir).Set(switches.SmallDisk))
		}
	}
	const longerThanGrace = 5 * time.Second
	var compactedAt time.Time
	if !harness.Await(50*time.Millisecond, func() bool {
		for i := range keys {
			_, _ = client.Delete(ctx, fmt.Sprint(prefix, "absent", i)) // only to move the groups' clocks
		}
		_, err := client.HashKV(ctx, client.Endpoints()[0], listed+rewrites-1)
		if compactedAt.IsZero() && errors.Is(err, rpctypes.ErrCompacted) {
			compactedAt = time.Now()
		}
		return !compactedAt.IsZero() && time.Since(compactedAt) > longerThanGrace
	}) {
		t.Fatal("the shard did not compact")
	}

	nextPage := func() (*clientv3.GetResponse, error) {
		return client.Get(ctx, prefix+"1", clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)), clientv3.WithRev(listed))
	}
	rest, err := nextPage()
	must(rest, err)
	if len(rest.Kvs) != keys-1 || string(rest.Kvs[keys-2].Value) != "listed" {
		t.Errorf("the rest of the list is %v", rest.Kvs)
	}
	changes := client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(listed+1), clientv3.WithPrevKV())
	for seen := 0; seen < rewrites; {
		response := <-changes
		must(nil, response.Err())
		for _, e := range response.Events {
			if string(e.Kv.Key) != fmt.Sprint(prefix, seen%keys) || e.PrevKv == nil || e.PrevKv.Version != int64(1+seen/keys) {
				t.Fatalf("change %d after the list is %v", seen, e)
			}
			seen++
		}
	}

	_, err = client.Compact(ctx, listed+1)
	if !errors.Is(err, rpctypes.ErrCompacted) {
		t.Errorf("a Compact of what the shard has compacted gives %v", err)
	}
	_, err = nextPage()
	watched := <-client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(listed))
	if !errors.Is(err, rpctypes.ErrCompacted) || !errors.Is(watched.Err(), rpctypes.ErrCompacted) {
		t.Errorf("after a client's Compact, a page gives %v and a watch %v", err, watched.Err())
	}
}
