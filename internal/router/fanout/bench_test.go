package fanout

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A tap is a Source that answers each poll with whatever is poured into it.
type tap chan shardapi.Changes

func (tap) View() shardclient.View { return shardclient.View{} }

func (t tap) Borrow(ctx context.Context, read shardclient.Read) (shardapi.Reply, *link.Buffer) {
	c := shardapi.Changes{Through: 1}
	if request, _ := shardapi.ParseChangesRequest(read.Body); request.Wait > 0 {
		select {
		case c = <-t:
		case <-ctx.Done():
			return shardapi.Reply{Code: shardapi.NoLeader}, nil
		}
	}
	return shardapi.Reply{Revision: c.Through, Body: c.Append(nil)}, nil
}

// A sink is a stream that reports each response and discards it.
type sink struct {
	*testClient
	sent func()
}

func (s sink) Post(...[]byte) bool { s.sent(); return false }

type bench struct {
	*testing.B
	hub      *Hub
	tap      tap
	revision int64
	awaited  atomic.Int64
	done     signal
}

func newBench(b *testing.B) *bench {
	r := &bench{B: b, tap: make(tap), revision: 1, done: newSignal()}
	r.hub = NewHub(Options{Source: r.tap, Log: slog.New(slog.DiscardHandler), Header: appendTestHeader})
	b.Cleanup(r.hub.Close)
	return r
}

// open makes streams of watches and waits for that many responses.
func (b *bench) open(streams, each, responses int, request func(i int) *pb.WatchCreateRequest) {
	b.awaited.Store(int64(responses))
	for i := range streams {
		c := &testClient{ctx: b.Context(), abort: func(error) {}, room: 1 << 20, woken: newSignal(), requests: make(chan []byte, min(each, 8))}
		Serve(sink{c, func() {
			if b.awaited.Add(-1) == 0 {
				b.done.send()
			}
		}}, Client{Resolve: (&testShard{hub: b.hub}).resolve}, func() {})
		go func() {
			for j := range each {
				c.create(request(i*each + j))
			}
		}()
	}
	<-b.done
}

// pour feeds one page of events and waits for that many responses.
func (b *bench) pour(events []byte, count, responses int) {
	b.revision += int64(count)
	b.awaited.Store(int64(responses))
	b.tap <- shardapi.Changes{Through: b.revision, Events: events}
	<-b.done
}

func (b *bench) encode(events []byte, count, size int, key func(i int) string) []byte {
	kv := etcdwire.KeyValue{Value: make([]byte, size), Version: 1}
	for i := range count {
		kv.Key, kv.Mod = []byte(key(i)), b.revision+1+int64(i)
		events = etcdwire.AppendEvent(events, &kv, nil)
	}
	return events
}

func podKey(node int) string {
	return fmt.Sprintf("/registry/pods/team-%03d/node-%07d-", node%500, node)
}

// The time includes making each page, which a replica would do.
func BenchmarkOneWatcherTakesAFlood(b *testing.B) {
	r := newBench(b)
	r.open(1, 1, 1, func(int) *pb.WatchCreateRequest { return prefix("/registry/events/", 0) })
	var events []byte
	for b.Loop() {
		events = r.encode(events[:0], 1000, 700, func(int) string { return "/registry/events/team-001/pod-12345.17a2b3c4d5e6f708" })
		r.pour(events, 1000, 1)
	}
	b.ReportMetric(float64(1000*b.N)/b.Elapsed().Seconds(), "events/s")
}

func BenchmarkOneEventAmongIdleWatches(b *testing.B) {
	for _, watches := range []int{1000, 100_000, 1_000_000} {
		b.Run(fmt.Sprint(watches), func(b *testing.B) {
			r, before := newBench(b), heapInUse()
			r.open(watches/1000, 1000, watches, func(i int) *pb.WatchCreateRequest { return prefix(podKey(i), 0) })
			perWatch := float64(heapInUse()-before) / float64(watches)
			for n := 0; b.Loop(); n += 7919 {
				r.pour(r.encode(nil, 1, 100, func(int) string { return podKey(n%watches) + "0" }), 1, 1)
			}
			b.ReportMetric(perWatch, "B/watch")
		})
	}
}

func BenchmarkOneKeyOn60000Streams(b *testing.B) {
	r := newBench(b)
	r.open(60_000, 1, 60_000, func(int) *pb.WatchCreateRequest { return prefix("config", 0) })
	for b.Loop() {
		r.pour(r.encode(nil, 1, 1000, func(int) string { return "config" }), 1, 60_000)
	}
}

func heapInUse() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc) //nolint:gosec // far below 2^63
}

// Each watcher is 25,000 revisions behind, on a real store that is a millisecond away.
func BenchmarkResume60000Watchers(b *testing.B) {
	const watchers, behind = 60_000, 25_000
	s := newTestShard(b, Options{})
	for i := range behind {
		s.put(podKey(i*2)+"0", string(make([]byte, 7000)))
	}
	r := &bench{B: b, hub: s.hub, done: newSignal()}
	for b.Loop() {
		r.open(watchers, 1, watchers+behind, func(i int) *pb.WatchCreateRequest { return prefix(podKey(i), 2) })
	}
	stats := s.hub.Stats()
	b.ReportMetric(float64(stats.CatchUpReads)/float64(b.N), "reads/op")
	b.ReportMetric(float64(stats.CatchUpBytes)/1e6/float64(b.N), "MB/op")
}
