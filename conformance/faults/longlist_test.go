package faults

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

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

// compactForDisk makes the disks of a shard, or of its first stripe, short. It returns once a revision is compacted and past its grace.
func compactForDisk(t *testing.T, c *harness.Cluster, shard string, revision int64) {
	for _, r := range harness.Shard(c.Status(), shard).AllReplicas() {
		if r.Stripe == nil || *r.Stripe == 0 {
			if err := switches.For(filepath.Join(c.Dir, "run"), r.DataDir).Set(switches.SmallDisk); err != nil {
				t.Fatal(err)
			}
		}
	}
	const longerThanGrace = 5 * time.Second
	var compactedAt time.Time
	client := c.Client(shard)
	compacted := harness.Await(50*time.Millisecond, func() bool {
		for i := range 8 {
			_, _ = client.Delete(t.Context(), fmt.Sprintf("/registry/%s/absent%d", shard, i)) // only to move the groups' clocks
		}
		_, err := client.HashKV(t.Context(), client.Endpoints()[0], revision) // which is of the replicated state alone
		if compactedAt.IsZero() && errors.Is(err, rpctypes.ErrCompacted) {
			compactedAt = time.Now()
		}
		return !compactedAt.IsZero() && time.Since(compactedAt) > longerThanGrace
	})
	if !compacted {
		t.Fatal("the shard did not compact")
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

	compactForDisk(t, c, "pods", listed+rewrites-1)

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

// A flood's history goes within seconds. Here a short disk stands in for the flood, which would take half a minute.
func TestAWatcherOfEventsThatIsLateKeepsItsPlace(t *testing.T) {
	const prefix, writes, valueBytes = "/registry/events/", 400, 128 << 10
	t.Parallel()
	harness.Cores(t, 1)
	c := harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 2, replicas: 1}, {name: default, replicas: 1}]", Faults: true})
	ctx, client, value := t.Context(), c.Client("events"), strings.Repeat("v", valueBytes) // which takes little of the disk
	var revisions []int64
	for i := range writes {
		put, err := client.Put(ctx, fmt.Sprint(prefix, i%8), value)
		if err != nil {
			t.Fatal(err)
		}
		revisions = append(revisions, put.Header.Revision)
	}

	// clientv3 would read all of it at once.
	conn, err := grpc.NewClient(c.Endpoints("events")[0], grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	stream, err := pb.NewWatchClient(conn).Watch(ctx)
	if err != nil {
		t.Fatal(err)
	}
	create := &pb.WatchCreateRequest{Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix)), StartRevision: revisions[0]}
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}) // Recv says why it failed
	owed := revisions
	read := func() {
		response, err := stream.Recv()
		if err != nil || response.Canceled {
			t.Fatalf("with %d changes to go, the watch ended: %v %v", len(owed), response, err)
		}
		for _, e := range response.Events {
			if e.Kv.ModRevision != owed[0] {
				t.Fatalf("revision %d came in place of %d", e.Kv.ModRevision, owed[0])
			}
			owed = owed[1:]
		}
	}
	for told := map[int]bool{}; len(told) < 2; time.Sleep(100 * time.Millisecond) {
		read()
		if len(owed) < writes/4 {
			t.Fatal("the stripes have not heard that the watcher is late")
		}
		for _, r := range harness.Shard(c.Status(), "events").AllReplicas() {
			if r.Stripe != nil && strings.Contains(c.Log(r.ID), "a watcher is late") {
				told[*r.Stripe] = true
			}
		}
	}
	compactForDisk(t, c, "events", revisions[writes-2])
	for len(owed) > 0 {
		read()
	}
}
