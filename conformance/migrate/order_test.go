package migrate

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	recipe "go.etcd.io/etcd/client/v3/experimental/recipes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/testkit/knownbug"
)

// historyOf returns, for each revision that keys under a prefix have, which of them it created and which it changed last.
func historyOf(t *testing.T, client *clientv3.Client, prefix string) (history []string) {
	at := map[int64]string{}
	for _, kv := range must(client.Get(t.Context(), prefix, clientv3.WithPrefix()))(t).Kvs {
		at[kv.CreateRevision] += fmt.Sprintf("+%s ", kv.Key)
		at[kv.ModRevision] += fmt.Sprintf("%s=%.8s/%d on %x ", kv.Key, kv.Value, len(kv.Value), kv.Lease)
	}
	for _, revision := range slices.Sorted(maps.Keys(at)) {
		history = append(history, at[revision])
	}
	return history
}

func versionsOf(t *testing.T, client *clientv3.Client, prefix string) map[string]int64 {
	versions := map[string]int64{}
	for _, kv := range must(client.Get(t.Context(), prefix, clientv3.WithPrefix()))(t).Kvs {
		versions[string(kv.Key)] = kv.Version
	}
	return versions
}

func TestAnExportKeepsTheOrderOfRevisions(t *testing.T) {
	t.Parallel()
	cluster := start(t, "shards: [{name: secrets, prefixes: [/registry/secrets/], stripes: 2}]")
	endpoint, ours := cluster.StartEtcd(bump), cluster.Client("")
	fresh, whole, striped := cluster.Dial(nil, endpoint), "/jobs/", "/registry/secrets/"
	leased(t, ours, 1, 600)
	random := rand.New(rand.NewPCG(rand.Uint64(), 1))
	change := func(times int) {
		for range times {
			key := fmt.Sprintf("%sns-%d/%d", []string{whole, striped}[random.IntN(2)], random.IntN(5), random.IntN(10))
			var lease clientv3.LeaseID
			if strings.Contains(key, "ns-0/") { // the others need no --will-restart, and so also get their versions
				lease = clientv3.LeaseID(random.IntN(2))
			}
			put := clientv3.OpPut(key, strings.Repeat("x", []int{0, 1, 1, 20_000}[random.IntN(4)]), clientv3.WithLease(lease))
			ops := [][]clientv3.Op{{put}, {put}, {clientv3.OpDelete(key)}}
			if strings.HasPrefix(key, whole) {
				ops = append(ops, []clientv3.Op{put, clientv3.OpPut(key+"-tied", "")})
			}
			must(ours.Txn(t.Context()).Then(ops[random.IntN(len(ops))]...).Commit())(t)
		}
	}
	histories := func(client *clientv3.Client) []string {
		return append(historyOf(t, client, whole), historyOf(t, client, striped)...)
	}
	var wide []clientv3.Op
	for i := range 128 {
		wide = append(wide, clientv3.OpPut(fmt.Sprint(whole, "wide/", i), ""))
	}
	change(100)
	must(ours.Txn(t.Context()).Then(wide...).Commit())(t)
	change(50)
	succeed(t, cluster, "export", "--to", endpoint)
	if got, want := histories(fresh), histories(ours); !slices.Equal(got, want) {
		t.Fatalf("the copy has %q, want %q", got, want)
	}

	before := must(fresh.Get(t.Context(), "any"))(t).Header.Revision
	succeed(t, cluster, "export", "--to", endpoint)
	if again := must(fresh.Get(t.Context(), "/", clientv3.WithPrefix(), clientv3.WithMinModRev(before+1)))(t).Kvs; len(again) > 0 {
		t.Errorf("with no change, a rerun wrote %d keys", len(again))
	}

	change(50)
	var mu sync.Mutex
	var want []string
	rounds := 0
	// The command reads its mark in each round that has keys to put in order, so these changes come between rounds too.
	link := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		mu.Lock()
		if c.is("Range") && string(as(c.request, new(pb.RangeRequest)).Key) == "keyspace_export_key" && rounds < 12 && single(ours).writable(t) {
			change(10)
			want, rounds = histories(ours), rounds+1
		}
		mu.Unlock()
		return c.send(ctx)
	})
	succeed(t, cluster, "export", "--to", link, "--cut-over", "--will-restart", whole+"ns-0/", "--will-restart", striped+"ns-0/")
	mu.Lock()
	defer mu.Unlock()
	if got := histories(fresh); !slices.Equal(got, want) {
		t.Errorf("the export gave %q, want %q", got, want)
	}
}

func TestAQueueComesOutOfAnExportInOrder(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint, ours := cluster.StartEtcd(bump), cluster.Client("")
	const jobs = 40
	for i := range jobs { // as from producers whose clocks differ
		must(ours.Put(t.Context(), fmt.Sprint("/queue/", 1000-i), fmt.Sprint(i)))(t)
	}
	succeed(t, cluster, "export", "--to", endpoint, "--cut-over")
	queue := recipe.NewQueue(cluster.Dial(nil, endpoint), "/queue")
	for i := range jobs {
		if got := must(queue.Dequeue())(t); got != fmt.Sprint(i) {
			t.Fatalf("job %s came out in place of %d", got, i)
		}
	}
}

// slowEtcd returns a way to an etcd that makes ten revisions a second.
func slowEtcd(t *testing.T, cluster *harness.Cluster, endpoint string) string {
	var disk sync.Mutex
	return relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		if c.is("Txn") {
			disk.Lock()
			time.Sleep(100 * time.Millisecond)
			disk.Unlock()
		}
		return c.send(ctx)
	})
}

// keepPutting puts the nth key, for each n, until the cluster is fenced or stop is called.
func keepPutting(t *testing.T, client *clientv3.Client, key func(n int) string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	writing.Go(func() {
		for n := 0; ctx.Err() == nil; n++ {
			if _, err := client.Put(t.Context(), key(n), fmt.Sprint(n)); isFenced(err) {
				return
			}
			time.Sleep(time.Millisecond)
		}
	})
	t.Cleanup(writing.Wait)
	return func() { cancel(); writing.Wait() }
}

func TestAnExportEndsThoughEtcdCannotTakeEveryKeyInOrder(t *testing.T) {
	t.Parallel()
	const busy, keys = "/app/busy/", 52 // a round of just over 5 s
	cluster := start(t, small)
	endpoint, ours := cluster.StartEtcd(bump), cluster.Client("")
	for _, id := range []clientv3.LeaseID{3, 1, 2} {
		leased(t, ours, id, 600)
		queueUp(t, ours, busy+"lock", id)
		must(ours.Put(t.Context(), fmt.Sprint("/app/queue/", id), ""))(t)
	}
	for i := range keys {
		must(ours.Put(t.Context(), fmt.Sprint(busy, "key-", i), ""))(t)
	}
	stop := keepPutting(t, ours, func(n int) string { return fmt.Sprint(busy, "key-", n%keys) })
	output := succeed(t, cluster, "export", "--to", slowEtcd(t, cluster, endpoint), "--cut-over", "--will-restart", busy)
	stop()
	succeed(t, cluster, "reopen")
	if !slices.Equal(historyOf(t, cluster.Dial(nil, endpoint), "/app/"), historyOf(t, ours, "/app/")) {
		t.Errorf("the keys lost their order:\n%s", output)
	}
}

func TestAnExportThatCannotKeepTheOrderInAFreezeIsRefused(t *testing.T) {
	t.Parallel()
	const busy = "/app/busy/"
	cluster := start(t, small)
	endpoint, ours := cluster.StartEtcd(bump), cluster.Client("")
	var slowed atomic.Bool
	var jobs atomic.Int64
	// Each round takes over 5 s, and leaves four times as much to do.
	link := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		if c.is("Txn") && strings.Contains(as(c.request, new(pb.TxnRequest)).String(), "request_txn") && !slowed.Swap(true) {
			for range 3 * jobs.Load() {
				must(ours.Put(t.Context(), fmt.Sprint(busy, 1000-jobs.Add(1)), ""))(t)
			}
			time.Sleep(livecopy.LongestRound)
		}
		if c.is("Txn") && strings.Contains(as(c.request, new(pb.TxnRequest)).String(), "request_delete_range") {
			slowed.Store(false) // a round's ordering begins so
		}
		return c.send(ctx)
	})
	for range 4 {
		must(ours.Put(t.Context(), fmt.Sprint(busy, 1000-jobs.Add(1)), ""))(t)
	}
	refuse(t, cluster, fmt.Sprintf("under [%q] change faster", busy), "export", "--to", link, "--cut-over")
	want := historyOf(t, ours, busy)
	if !single(ours).writable(t) {
		t.Fatal("the cluster is fenced")
	}
	succeed(t, cluster, "export", "--to", endpoint, "--cut-over")
	if got := historyOf(t, cluster.Dial(nil, endpoint), busy); !slices.Equal(got, want) {
		t.Errorf("with the writer stopped, the export gave %q, want %q", got, want)
	}
}

func TestNoVersionGoesBackInAnExport(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint, ours := cluster.StartEtcd(bump), cluster.Client("")
	fresh := cluster.Dial(nil, endpoint)
	count := func(key string, times int) {
		for i := range times {
			must(ours.Put(t.Context(), "/app/"+key, fmt.Sprint(times-i)))(t)
		}
	}
	count("still", 5)
	count("between", 3)
	count("during", 4)
	count("spared", 6)
	succeed(t, cluster, "export", "--to", endpoint, "--will-restart", "/app/spared")
	if got := versionsOf(t, fresh, "/app/"); got["/app/spared"] != 2 || got["/app/still"] != 5 {
		t.Errorf("the copy has the versions %v", got)
	}
	count("between", 7) // to the value that it had
	var mu sync.Mutex
	var want map[string]int64
	link := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		mu.Lock()
		if want == nil && c.is("Txn") && strings.Contains(as(c.request, new(pb.TxnRequest)).String(), "/app/spared") {
			count("during", 9)
			count("new", 4)
			want = versionsOf(t, ours, "/app/")
		}
		mu.Unlock()
		return c.send(ctx)
	})
	succeed(t, cluster, "export", "--to", link, "--cut-over")
	mu.Lock()
	defer mu.Unlock()
	if got := versionsOf(t, fresh, "/app/"); !maps.Equal(got, want) {
		t.Errorf("etcd has the versions %v, want %v", got, want)
	}
}

func TestAnExportEndsTheWaitForALockAndTellsOfNoLease(t *testing.T) {
	t.Parallel()
	for name, layout := range podLayouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := start(t, layout)
			endpoint, ours := cluster.StartEtcd(bump), cluster.Client("pods")
			ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
			defer cancel()
			for id := range clientv3.LeaseID(3) {
				leased(t, ours, id+1, 600)
			}
			queueUp(t, ours, pod, 1)
			session := must(concurrency.NewSession(ours, concurrency.WithLease(2)))(t)
			defer session.Orphan()
			ended, waiters := make(chan error, 2), 1
			if name == "whole" { // clientv3's own lock needs a Txn across stripes
				waiters++
				go func() { ended <- concurrency.NewMutex(session, pod).Lock(ctx) }()
			}
			go func() {
				_, err := v3lockpb.NewLockClient(ours.ActiveConnection()).Lock(ctx, &v3lockpb.LockRequest{Name: []byte(pod), Lease: 3})
				ended <- err
			}()
			cluster.WaitFor("the waiters", func(adminapi.Status) bool { return len(lineOf(t, ours, pod)) == 1+waiters })
			succeed(t, cluster, "export", "--to", endpoint, "--cut-over", "--will-restart", pod)
			for range waiters {
				if err := <-ended; err == nil || ctx.Err() != nil {
					t.Errorf("a waiter got %v", err)
				}
			}
			ctx = t.Context()
			_, plain := ours.TimeToLive(ctx, 1)
			_, withKeys := ours.TimeToLive(ctx, 1, clientv3.WithAttachedKeys())
			_, listed := ours.Leases(ctx)
			if !isFenced(plain) || !isFenced(withKeys) || !isFenced(listed) {
				t.Errorf("TimeToLive gives %v, with keys %v, and Leases %v", plain, withKeys, listed)
			}
		})
	}
}

func TestARerunThatOrdersEveryKeyAgainNeedsNoMoreRoom(t *testing.T) {
	t.Parallel()
	const batches, keys, size = 20, 100, 3000
	cluster := start(t, small)
	endpoint, ours := cluster.StartEtcd(bump), cluster.Client("default")
	fresh := cluster.Dial(nil, endpoint)
	leased(t, ours, 1, 600, "/app/oldest")
	for batch := range batches {
		var puts []clientv3.Op
		for i := range keys {
			puts = append(puts, clientv3.OpPut(fmt.Sprint("/app/", batch, "/", i), strings.Repeat("x", size)))
		}
		must(ours.Txn(t.Context()).Then(puts...).Commit())(t)
	}
	room := func() int64 {
		must(pb.NewMaintenanceClient(fresh.ActiveConnection()).Hash(t.Context(), &pb.HashRequest{}))(t) // commits what etcd has buffered
		return must(fresh.Status(t.Context(), endpoint))(t).DbSize
	}
	succeed(t, cluster, "export", "--to", endpoint)
	lapsed, before := must(fresh.Revoke(t.Context(), 1))(t).Header.Revision, room() // as when it runs out between the runs
	succeed(t, cluster, "export", "--to", endpoint)
	if after := room(); after-before > batches*keys*size/2 {
		t.Errorf("etcd grew from %d to %d bytes", before, after)
	}
	if !slices.Equal(historyOf(t, fresh, "/app/"), historyOf(t, ours, "/app/")) {
		t.Error("the keys lost their order")
	}
	var rewritten error
	if again := must(fresh.Get(t.Context(), "/app/", clientv3.WithPrefix(), clientv3.WithMinModRev(lapsed+1)))(t).Kvs; len(again) > 1 {
		rewritten = fmt.Errorf("it wrote %d keys, of which one differed", len(again))
	}
	knownbug.Shows(t, "a repeated export writes every key that is newer than one whose lease ran out in etcd", rewritten)
}
