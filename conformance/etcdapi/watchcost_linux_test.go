package etcdapi

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/testkit/drill/objects"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
)

var unreadWatches = flag.Int("unread-watches", 1500, "TestUnreadWatchesHoldLittle: how many streams are never read")

const watchedPods = "/registry/pods/"

func podWatch(prefix string, start int64) *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
		Key: []byte(prefix), RangeEnd: etcdwire.PrefixEnd(prefix), StartRevision: start, PrevKv: true, ProgressNotify: true,
	}}}
}

// Each stream is owed megabytes, from a revision of its own.
func TestUnreadWatchesHoldLittle(t *testing.T) {
	const writes, valueBytes = 600, 7000
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: default, replicas: 1}]"})
	endpoint := cluster.Endpoints("")[0]
	client := cluster.Dial(nil, endpoint)
	for range writes {
		put(t, client, podKey, strings.Repeat("x", valueBytes))
	}
	conn, err := grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	must(t, err)
	defer conn.Close()
	var streams []pb.Watch_WatchClient
	for i := range *unreadWatches {
		stream, err := pb.NewWatchClient(conn).Watch(t.Context())
		must(t, err)
		must(t, stream.Send(podWatch(watchedPods, int64(2+i%(writes/2)))))
		streams = append(streams, stream)
	}
	for _, stream := range streams {
		for range 2 { // the creation, and a first response
			_, err := stream.Recv()
			must(t, err)
		}
	}

	// A stream that is read, on the same connection, gets everything.
	prompt := clientv3.NewWatchFromWatchClient(pb.NewWatchClient(conn), nil)
	defer prompt.Close()
	last, next := put(t, client, podKey, "last"), int64(2)
	for changes := prompt.Watch(within(t), podKey, clientv3.WithRev(next)); next <= last; {
		r := <-changes
		if len(r.Events) == 0 || r.Events[0].Kv.ModRevision != next {
			t.Fatalf("in place of revision %d: %v", next, r.Err())
		}
		next += int64(len(r.Events))
	}
	peak := peakBytes(t, harness.Find(cluster.Status(), "main-a").PID)
	if t.Logf("the router's peak was %d MiB", peak>>20); peak > 256<<20+*unreadWatches*40<<10 {
		t.Error("the router holds what its watchers have not read")
	}
}

// A valve is a connection from which only as much is read as the test lets through.
type valve struct {
	net.Conn
	allowed *atomic.Int64
}

func (v valve) Read(b []byte) (int, error) {
	for v.allowed.Load() <= 0 {
		time.Sleep(time.Millisecond)
	}
	n, err := v.Conn.Read(b[:min(int64(len(b)), max(v.allowed.Load(), 1))])
	v.allowed.Add(int64(-n))
	return n, err
}

// The watchers' windows would let them have everything, and the link carries next to nothing.
func TestAReplyPassesWatchersThatFillItsConnection(t *testing.T) {
	const watchers, writes, valueBytes, aheadBytes = 20, 30, 50_000, 768 << 10
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: default, replicas: 1}]"})
	endpoint := cluster.Endpoints("")[0]
	var allowed atomic.Int64
	allowed.Store(1 << 40)
	defer allowed.Store(1 << 40)
	conn, err := grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(1<<30), grpc.WithStaticConnWindowSize(1<<30),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			if err != nil {
				return nil, err
			}
			return valve{socket, &allowed}, socket.(*net.TCPConn).SetReadBuffer(64 << 10)
		}))
	must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	for range watchers {
		stream, err := pb.NewWatchClient(conn).Watch(t.Context())
		must(t, err)
		must(t, stream.Send(podWatch(watchedPods, 0)))
		_, err = stream.Recv()
		must(t, err)
	}

	allowed.Store(0)
	other := cluster.Dial(nil, endpoint)
	for range writes {
		put(t, other, podKey, strings.Repeat("x", valueBytes))
	}
	answered := make(chan error, 1)
	go func() {
		_, err := pb.NewKVClient(conn).Put(t.Context(), &pb.PutRequest{Key: []byte(leaseKey)})
		answered <- err
	}()
	// The router may need to hear from the client before it sends the write on.
	allowed.Store(aheadBytes)
	eventually(t, "the write", func() bool { return get(t, other, leaseKey).Count == 1 })
	put(t, other, defaultKey, "") // answered after it
	allowed.Add(aheadBytes)
	select {
	case err := <-answered:
		must(t, err)
	case <-within(t).Done():
		t.Errorf("the reply is behind more than %d bytes of events", aheadBytes)
	}
}

// One router serves only watchers, as an apiserver's machine has them: three of every pod, and one for each
// node's. Pods are updated through the other. Run it with -benchtime 50000x, which is ten seconds.
func BenchmarkPodWatchers(b *testing.B) {
	const nodes, wide, connections, perSecond = 30_000, 3, 8, 5000
	cluster := harness.New(b, harness.Options{Config: "shards: [default]"})
	cluster.Launch()
	// An earlier build, named by KEYSPACE_BINARY, does not report all that WaitReady asks.
	cluster.WaitFor("a leader", func(s adminapi.Status) bool { return len(s.Shards) > 0 && s.Shards[0].Healthy })
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	dial := func(endpoint string) *rpc.Conn {
		_, err := cluster.Dial(nil, endpoint).Get(b.Context(), podKey) // which waits for the router
		check(err)
		conn, err := rpc.Dial(context.Background(), endpoint, nil)
		check(err)
		b.Cleanup(conn.Close)
		return conn
	}
	endpoints := cluster.Endpoints("")
	writer, maker := dial(endpoints[1]), objects.NewMaker(objects.Pod(), 1)
	prefix := func(node int) string { return fmt.Sprintf("%steam-%03d/node-%05d-", watchedPods, node%500, node) }
	var sequence uint64
	var writing sync.WaitGroup
	// Half of the pods are on nodes whose watchers use another router.
	write := func(node int) {
		sequence++
		key := []byte(prefix(node) + "pod")
		body, err := proto.Marshal(&pb.PutRequest{Key: key, Value: maker.Append(nil, key, objects.Stamp{Sequence: sequence, Due: time.Now().UnixNano(), Object: uint64(node + 1)})})
		check(err)
		writing.Add(1)
		writer.Go(pb.KV_Put_FullMethodName, body, time.Minute, func(_ []byte, st *status.Status) {
			if writing.Done(); st != nil {
				b.Error(st)
			}
		})
	}
	for node := range 2 * nodes {
		if write(node); node%100 == 0 {
			writing.Wait()
		}
	}
	writing.Wait()

	var mu sync.Mutex
	var delays []time.Duration
	var created, wideEvents, delivered atomic.Int64
	var conns []*rpc.Conn
	for range connections {
		conns = append(conns, dial(endpoints[0]))
	}
	for i := range nodes + wide {
		stream, err := conns[i%connections].NewStream(b.Context(), pb.Watch_Watch_FullMethodName)
		check(err)
		request, first := podWatch(prefix(i), 0), true
		if i >= nodes {
			request = podWatch(watchedPods, 0)
			stream.Widen()
		}
		stream.Each(func(message []byte) {
			if delivered.Add(int64(len(message))); first {
				first = false
				created.Add(1)
			}
			var r pb.WatchResponse
			if len(message) < 100 || proto.Unmarshal(message, &r) != nil {
				return
			}
			if i >= nodes {
				wideEvents.Add(int64(len(r.Events)))
			}
			mu.Lock()
			defer mu.Unlock()
			delays = appendDelays(b, delays, &r)
		})
		body, err := proto.Marshal(request)
		check(err)
		check(stream.Send(body))
	}
	await := func(count *atomic.Int64, want int) {
		for deadline := time.Now().Add(harness.Patience); count.Load() < int64(want); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				b.Fatalf("%d of %d came", count.Load(), want)
			}
		}
	}
	await(&created, nodes+wide)

	router, err := procfs.NewProc(harness.Find(cluster.Status(), "main-a").PID)
	check(err)
	before, err := router.Stat()
	check(err)
	random, began, updates := rand.New(rand.NewPCG(1, 2)), time.Now(), 0
	for ; b.Loop(); updates++ {
		time.Sleep(time.Until(began.Add(time.Duration(updates) * time.Second / perSecond)))
		write(random.IntN(2 * nodes))
	}
	await(&wideEvents, wide*updates)
	after, err := router.Stat()
	check(err)
	mu.Lock()
	defer mu.Unlock()
	slices.Sort(delays)
	b.ReportMetric((after.CPUTime()-before.CPUTime())/(float64(delivered.Load())/1e9), "core-s/GB")
	b.ReportMetric(float64(delivered.Load())/1e6/time.Since(began).Seconds(), "MB/s")
	b.ReportMetric(delays[len(delays)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(delays[len(delays)*99/100].Seconds()*1000, "p99-ms")
}

// appendDelays checks a response's events, and appends the time that each has taken.
func appendDelays(b *testing.B, delays []time.Duration, r *pb.WatchResponse) []time.Duration {
	for _, e := range r.Events {
		stamp, whole := objects.Verify(e.Kv.Key, e.Kv.Value)
		if _, prevWhole := objects.Verify(e.Kv.Key, e.PrevKv.GetValue()); !whole || !prevWhole {
			b.Errorf("%s is damaged", e.Kv.Key)
		}
		delays = append(delays, time.Since(time.Unix(0, stamp.Due)))
	}
	return delays
}
