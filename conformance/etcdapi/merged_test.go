package etcdapi

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
)

func TestNoWatchBeginsAtTheRevisionOfARangeOverShards(t *testing.T) {
	t.Parallel()
	client := harness.Start(t, harness.Options{Config: "shards: [pods]"}).Client("")
	for range 5 {
		put(t, client, defaultKey, "")
	}
	revision := get(t, client, "/registry/", clientv3.WithPrefix()).Header.Revision
	for range 10 {
		put(t, client, podKey, "")
	}
	first := <-client.Watch(within(t), podKey, clientv3.WithRev(revision+1))
	if first.Err() == nil {
		t.Fatalf("a watch from the list's revision begins with version %d", first.Events[0].Kv.Version)
	}
	expectWords(t, first.Err().Error(), "range over shards")
	if _, err := client.Get(within(t), podKey, clientv3.WithRev(revision)); err == nil {
		t.Error("one shard is read at the list's revision")
	}
}

func TestARangeOverShardsWithNoOrderIsCutBeforeItIsSorted(t *testing.T) {
	t.Parallel()
	merged := harness.Start(t, harness.Options{Config: mixedShards}).Client("")
	whole := harness.Start(t, harness.Options{Config: "shards: [{name: default, replicas: 1}]"}).Client("")
	for i := range 12 {
		key := fmt.Sprintf("/registry/%s/ns/%d", []string{"configmaps", "events", "minions", "pods"}[i/3], i)
		put(t, merged, key, fmt.Sprint(99-i*5%12))
		put(t, whole, key, fmt.Sprint(99-i*5%12))
	}
	for limit := range int64(14) {
		list := func(c *clientv3.Client) string {
			got, err := pb.NewKVClient(c.ActiveConnection()).Range(within(t), &pb.RangeRequest{
				Key: []byte("/registry/"), RangeEnd: []byte("/registry0"), SortTarget: pb.RangeRequest_VALUE, Limit: limit,
			})
			must(t, err)
			return describe(got)
		}
		if got, want := list(merged), list(whole); got != want {
			t.Errorf("with a limit of %d:\ngot  %s\nwant %s", limit, got, want)
		}
	}
}

func TestAStreamOverShardsOutlastsACompaction(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: pods, replicas: 1}, {name: default, replicas: 1}]"})
	client := cluster.Client("")
	keys := []string{"/registry/a", podKey, "/registry/z"} // the default shard is read before the pods and after
	for _, key := range keys {
		put(t, client, key, "")
	}
	own, pods := cluster.Client("default"), harness.Find(cluster.Status(), "pods-1").PID
	put(t, own, "other", "")
	must(t, syscall.Kill(pods, syscall.SIGSTOP)) // with no status, which would wait for it
	var got *pb.RangeResponse
	var err error
	streamed := make(chan struct{})
	go func() {
		defer close(streamed)
		got, err = streamRange(t, pb.NewKVClient(client.ActiveConnection()), &pb.RangeRequest{Key: []byte("/registry/"), RangeEnd: []byte("/registry0")})
	}()
	time.Sleep(200 * time.Millisecond) // the stream has begun, and waits for the pods
	_, compacted := own.Compact(within(t), put(t, own, "other", ""))
	must(t, errors.Join(compacted, syscall.Kill(pods, syscall.SIGCONT)))
	if <-streamed; err != nil || got.Count != 3 || !slices.Equal(keysOf((*clientv3.GetResponse)(got)), keys) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestACompactAfterAnOutageKeepsLaterHistoryOfOtherShards(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: pods, replicas: 1}, {name: default, replicas: 1}]"})
	client := cluster.Client("")
	older := put(t, client, defaultKey, "")
	cluster.Pause("default-1")
	later := put(t, client, podKey, "")
	for range 25 {
		time.Sleep(200 * time.Millisecond)
		put(t, client, podKey, "")
	}
	cluster.Resume("default-1")
	eventually(t, "a Compact", func() bool {
		_, err := client.Compact(within(t), older)
		return err == nil || strings.Contains(err.Error(), "compacted")
	})
	get(t, client, podKey, clientv3.WithRev(later))
}

func TestAFarClientsCompactKeepsLaterHistoryOfOtherShards(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: pods, replicas: 1}, {name: default, replicas: 1}]"})
	near := cluster.Client("")
	far, line := dialHeld(t, cluster, cluster.Endpoints("")[0])
	put(t, far, podKey, "")
	line.lag.Store(int64(450 * time.Millisecond))
	older := put(t, near, defaultKey, "")
	time.Sleep(300 * time.Millisecond)
	later := put(t, near, podKey, "")
	compacted := make(chan error, 1)
	go func() {
		_, err := far.Compact(within(t), older)
		compacted <- err
	}()
	for len(compacted) == 0 { // reads make a write wait for its client
		put(t, near, podKey, "")
		get(t, near, podKey)
		time.Sleep(10 * time.Millisecond)
	}
	must(t, <-compacted)
	get(t, near, podKey, clientv3.WithRev(later))
}

func TestACompactKeepsLaterHistoryOfAShardThatAnswersLate(t *testing.T) {
	t.Parallel()
	for name, replicas := range map[string]int{"a pause": 1, "a failover": 3} {
		t.Run(name, func(t *testing.T) {
			cluster := harness.Start(t, harness.Options{Config: fmt.Sprintf("shards: [{name: pods, replicas: %d}, {name: default, replicas: 1}]", replicas)})
			client := cluster.Client("")
			put(t, client, podKey, "")
			leader := harness.Find(cluster.Status(), cluster.Leader("pods")).PID
			put(t, client, defaultKey, "")
			time.Sleep(100 * time.Millisecond)
			older := put(t, client, defaultKey, "")
			later := put(t, client, podKey, "")
			put(t, client, podKey, "")
			must(t, syscall.Kill(leader, syscall.SIGSTOP)) // with no status, which would wait for it
			resumed := make(chan error, 1)
			time.AfterFunc(600*time.Millisecond, func() { resumed <- syscall.Kill(leader, syscall.SIGCONT) })
			_, err := client.Compact(within(t), older)
			must(t, errors.Join(err, <-resumed))
			eventually(t, "an answer of the pods", func() bool {
				_, err = client.Get(within(t), podKey, clientv3.WithRev(later))
				return err == nil || errors.Is(err, rpctypes.ErrCompacted)
			})
			must(t, err)
		})
	}
}

func TestAReadOfAnotherShardSettlesACanceledCompact(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: pods, replicas: 1}, {name: default, replicas: 1}]"})
	near := cluster.Client("")
	compacted := func(key string, revision int64) bool {
		_, err := near.Get(within(t), key, clientv3.WithRev(revision))
		if !errors.Is(err, rpctypes.ErrCompacted) {
			must(t, err)
		}
		return err != nil
	}
	for i := range 20 {
		older := put(t, near, podKey, "")
		put(t, near, podKey, "")
		time.Sleep(120 * time.Millisecond)
		revision := put(t, near, defaultKey, "")
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Duration(i)*150*time.Microsecond, cancel)
		_, _ = pb.NewKVClient(near.ActiveConnection()).Compact(ctx, &pb.CompactionRequest{Revision: revision}) // the reads tell
		if !compacted(podKey, older) {
			if time.Sleep(50 * time.Millisecond); compacted(podKey, older) {
				t.Fatal("a revision was compacted after a read had found it")
			}
		}
	}
}
