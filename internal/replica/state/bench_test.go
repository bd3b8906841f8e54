package state

import (
	"bufio"
	"bytes"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

var (
	benchKeys    = flag.Int("keys", 2_000_000, "keys that the benchmarks load")
	benchHistory = flag.Int64("history", 256<<20, "bytes of history beyond which they compact")
	benchValue   = flag.Int("value", 700, "bytes in each of their values")
)

const benchBatch = 200

// A workload sends Kubernetes' requests through one session, at 150,000 a second
// of the shard's clock, and times Apply alone. Values are random; the keys alone make some entries worth compressing.
type workload struct {
	*shard
	random  *rand.Rand
	noise   []byte
	mods    []int64 // each object's revision, or 0
	seq     uint64
	lease   int64
	batch   []byte
	objects []int
	applied time.Duration
	waits   []time.Duration

	historyBytes int64  // beyond which it compacts; 0 for never
	between      func() // if not nil, it is called between entries
}

func newWorkload(b *testing.B, keys int) *workload {
	w := &workload{shard: newShard(b), random: rand.New(rand.NewPCG(1, 1)), noise: make([]byte, 64<<20), historyBytes: *benchHistory}
	_, _ = rand.NewChaCha8([32]byte{}).Read(w.noise) // never fails
	w.apply(shardapi.Command{Session: 1, Op: shardapi.OpOpenSession})
	for range keys {
		w.create()
	}
	w.flush()
	return w
}

// benchKey scatters objects over 5,000 namespaces, a few of which get most of them.
func benchKey(n int) []byte {
	h := uint64(n+1) * 0x9e3779b97f4a7c15
	namespace := (h >> 20 % 5000) * (h >> 33 % 5000) * (h >> 46 % 5000) / (5000 * 5000)
	return fmt.Appendf(nil, "/registry/events/team-%d/web-7d4b9c6f8-%03x.%012x", namespace, h>>8&0xfff, n)
}

func (w *workload) create() {
	w.mods = append(w.mods, 0)
	w.swap(len(w.mods)-1, false)
}

// swap sends the Txn with which kube-apiserver creates, updates or deletes an object.
func (w *workload) swap(n int, remove bool) {
	if slices.Contains(w.objects, n) {
		w.flush()
	}
	key := benchKey(n)
	compare := etcdwire.AppendInt(etcdwire.AppendBytes(etcdwire.AppendInt(nil, 2, 2), 3, key), 6, w.mods[n])
	named := etcdwire.AppendBytes(nil, 1, key)
	change := etcdwire.AppendBytes(nil, byte(etcdwire.Delete), named)
	if !remove {
		value := w.noise[w.random.IntN(len(w.noise)-*benchValue):][:*benchValue]
		change = etcdwire.AppendBytes(nil, byte(etcdwire.Put), etcdwire.AppendInt(etcdwire.AppendBytes(named, 2, value), 3, w.lease))
	}
	body := etcdwire.AppendBytes(etcdwire.AppendBytes(nil, 1, compare), 2, change)
	if w.mods[n] != 0 {
		body = etcdwire.AppendBytes(body, 3, etcdwire.AppendBytes(nil, byte(etcdwire.Range), named))
	}
	w.seq++
	w.batch = shardapi.Command{Session: 1, Seq: w.seq, Floor: w.seq - min(w.seq, 1000), Op: shardapi.OpTxn, Body: body}.Append(w.batch)
	if w.objects = append(w.objects, n); len(w.objects) == benchBatch {
		w.flush()
	}
}

func (w *workload) flush() {
	w.now += time.Duration(len(w.objects)) * time.Second / 150_000
	entry, start := EncodeEntry(w.now, w.batch), time.Now()
	err := w.Apply(entry, func(i int, r shardapi.Reply) {
		if succeeded, _ := etcdwire.Int(r.Body, 2); succeeded == 0 {
			w.Fatalf("a swap failed: %+v", r)
		}
		w.mods[w.objects[i]] = r.Revision
	})
	took := time.Since(start)
	if err != nil {
		w.Fatal(err)
	}
	w.applied, w.waits = w.applied+took, append(w.waits, took)
	w.batch, w.objects = w.batch[:0], w.objects[:0]
	if due := w.CompactionDue(0, w.historyBytes); due > 0 {
		w.compact(due)
	}
	if w.between != nil {
		w.between()
	}
}

// measure runs step n times, and reports Apply's time for each, and for a whole entry.
func (w *workload) measure(b *testing.B, n int, step func(i int)) {
	w.applied, w.waits = 0, w.waits[:0]
	for i := range n {
		step(i)
	}
	w.flush()
	slices.Sort(w.waits)
	b.ReportMetric(float64(w.applied)/float64(n), "ns/op")
	b.ReportMetric(float64(w.waits[len(w.waits)*99/100].Microseconds()), "p99-µs/entry")
	b.ReportMetric(float64(w.waits[len(w.waits)-1].Microseconds()), "max-µs/entry")
}

func (w *workload) update(int) { w.swap(w.random.IntN(len(w.mods)), false) }

// Run with -benchtime=2000000x, so that compaction is at work for most of it.
func BenchmarkApply(b *testing.B) {
	w := newWorkload(b, *benchKeys)
	b.Run("update", func(b *testing.B) { w.measure(b, b.N, w.update) })
	b.Run("update-zipf", func(b *testing.B) {
		zipf := rand.NewZipf(w.random, 1.1, 1000, uint64(len(w.mods)-1))
		w.measure(b, b.N, func(int) { w.swap(int(zipf.Uint64()), false) })
	})
	b.Run("update-beside-lists-and-snapshots", func(b *testing.B) {
		var done atomic.Bool
		var readers sync.WaitGroup
		for range 4 {
			readers.Go(func() {
				for !done.Load() {
					w.listAll(0, &done)
				}
			})
		}
		snapshot := w.Snapshot()
		readers.Go(func() {
			defer snapshot.Close()
			if _, err := snapshot.WriteTo(io.Discard); err != nil {
				b.Error(err)
			}
		})
		w.measure(b, b.N, w.update)
		done.Store(true)
		readers.Wait()
	})
	b.Run("snapshot-of-history", func(b *testing.B) { // an op is one version
		few := newWorkload(b, *benchKeys/20)
		few.historyBytes = 0
		for i := range b.N {
			few.update(i)
		}
		few.flush()
		snapshot := few.Snapshot()
		defer snapshot.Close()
		b.ResetTimer()
		if _, err := snapshot.WriteTo(io.Discard); err != nil {
			b.Error(err)
		}
	})
	b.Run("create", func(b *testing.B) { w.measure(b, b.N, func(int) { w.create() }) })
	b.Run("create-expire-compact", func(b *testing.B) { w.measure(b, b.N, w.createFor(2)) })
}

// createFor returns a step that creates a key with a TTL. In time each also pays for one key's end.
func (w *workload) createFor(seconds int64) func(int) {
	return func(i int) {
		if i%1000 == 0 {
			w.flush()
			w.lease++
			w.grant(w.lease, seconds, shardapi.OK)
		}
		w.create()
	}
}

// BenchmarkRollout is the event leader in the drill's long rollout. Run it with -benchtime=2000000x.
func BenchmarkRollout(b *testing.B) {
	w := newWorkload(b, 0)
	w.historyBytes = 1 << 30
	w.measure(b, 4_000_000, w.createFor(10))
	beside := func(b *testing.B, reads ...func()) {
		var done atomic.Bool
		var readers sync.WaitGroup
		for _, read := range reads {
			readers.Go(func() {
				for !done.Load() {
					read()
				}
			})
		}
		w.measure(b, b.N, w.createFor(10))
		done.Store(true)
		w.put("wake", nil, 0)
		readers.Wait()
	}
	feed := func(b *testing.B) func() {
		request := shardapi.ChangesRequest{From: w.Stats().Revision, Ranges: []shardapi.KeyRange{{}}, PrevKV: true, Follow: true, MaxBytes: shardapi.PageBytes}
		buf := make([]byte, 0, 4*shardapi.PageBytes)
		return func() {
			<-w.Changed(request.From - 1)
			reply := w.Read(shardapi.OpChanges, request.Append(nil), buf)
			if changes, err := shardapi.ParseChanges(reply.Body); reply.Code == shardapi.OK && err == nil {
				request.From = changes.Through + 1
			} else if !b.Failed() {
				b.Error("the feed fell behind compaction")
			}
		}
	}
	snapshots := make(chan *Snapshot)
	w.between = func() {
		select {
		case <-snapshots:
			snapshots <- w.LeanSnapshot()
		default:
		}
	}
	save := func() {
		select {
		case snapshots <- nil:
			snapshot := <-snapshots
			defer snapshot.Close()
			_, _ = snapshot.WriteTo(io.Discard) // fails only once the store is closed
		case <-time.After(time.Second):
		}
	}
	b.Run("alone", func(b *testing.B) { beside(b) })
	b.Run("feed", func(b *testing.B) { beside(b, feed(b)) })
	b.Run("feed-and-snapshots", func(b *testing.B) { beside(b, feed(b), save) })
}

// listAll pages through every key as kube-apiserver does, with a count on each page.
func (w *workload) listAll(revision int64, stop *atomic.Bool) (items int64) {
	request := &pb.RangeRequest{Key: []byte("/registry/events/"), RangeEnd: []byte("/registry/events0"), Limit: 10_000, Revision: revision}
	buf := make([]byte, 0, 2*shardapi.PageBytes)
	for len(request.Key) > 0 && !stop.Load() {
		reply := w.Read(shardapi.OpRange, encode(request), buf)
		page, err := shardapi.ParsePage(reply.Body)
		if reply.Code != shardapi.OK || err != nil {
			return items
		}
		if request.Revision == 0 {
			request.Revision = reply.Revision
		}
		items, request.Key = items+page.Items, slices.Clone(page.Next)
	}
	return items
}

func residentBytes(b *testing.B) float64 {
	debug.FreeOSMemory()
	self, err := procfs.Self()
	if err != nil {
		b.Skip("needs /proc:", err)
	}
	stat, err := self.Stat()
	if err != nil {
		b.Fatal(err)
	}
	return float64(stat.ResidentMemory())
}

// BenchmarkScale takes one store through its life and reports each stage. Run it with -benchtime=1x.
func BenchmarkScale(b *testing.B) {
	keys := *benchKeys
	w := newWorkload(b, 0)
	w.mods = slices.Repeat([]int64{1}, keys)[:0] // resident now, so that it is not counted as the store's
	before := residentBytes(b)
	memory := func(name string) {
		stats := w.Stats()
		b.ReportMetric((residentBytes(b)-before)/float64(stats.LiveBytes+stats.HistoryBytes), "resident/data-"+name)
		runtime.KeepAlive(w) // its buffers are part of the baseline
	}
	timed := func(name string, work func()) {
		start := time.Now()
		work()
		b.ReportMetric(float64(time.Since(start).Microseconds())/1000, "ms/"+name)
	}
	w.measure(b, keys, func(int) { w.create() })
	memory("loaded")
	b.ReportMetric(float64(w.Stats().LiveBytes)/1e9, "GB")
	timed("collection", runtime.GC)

	past := w.Stats().Revision
	for i := range 25_000 {
		w.update(i)
	}
	w.flush()
	page := &pb.RangeRequest{Key: []byte("/registry/events/"), RangeEnd: []byte("/registry/events0"), Limit: 500}
	for _, name := range []string{"page", "first-past-page", "later-past-page"} {
		timed(name, func() { w.expect(w.Read(shardapi.OpRange, encode(page), make([]byte, 0, 2<<20)), shardapi.OK) })
		page.Revision = past
	}
	timed("past-list", func() { same(b, "listed", w.listAll(past, new(atomic.Bool)), int64(keys)) })
	var hash shardapi.Reply
	timed("hash", func() { hash = w.Read(shardapi.OpHashKV, nil, nil) })

	file, err := os.Create(filepath.Join(b.TempDir(), "snapshot"))
	same(b, "error", err, nil)
	defer file.Close()
	timed("snapshot", func() {
		snapshot := w.Snapshot()
		defer snapshot.Close()
		_, err = snapshot.WriteTo(file)
	})
	same(b, "error", err, nil)
	w.Close()
	timed("restore", func() { w.Store, err = Restore(bufio.NewReader(io.NewSectionReader(file, 0, 1<<62))) })
	same(b, "error", err, nil)
	same(b, "hash", w.Read(shardapi.OpHashKV, nil, nil), hash)

	for i := range min(keys, 2_000_000) {
		w.update(i)
	}
	memory("rewritten")
	settle := func(name string) {
		for range 4 {
			w.pass(memorySettleTime)
		}
		memory(name + "-and-settled")
	}
	settle("rewritten")
	for n := range keys {
		if n%10 != 0 {
			w.swap(n, true)
		}
	}
	w.flush()
	timed("return-space", func() {
		w.do(shardapi.OpCompactByAge, shardapi.Age(0).Append(nil), shardapi.OK)
		w.pass(compactionGrace)
	})
	memory("tenth-left")
	settle("tenth-left")
}

// BenchmarkRestore loads a snapshot of events that have TTL leases, half of them still in history. An op is one key.
func BenchmarkRestore(b *testing.B) {
	w := newWorkload(b, 0)
	create := w.createFor(3600)
	for i := range *benchKeys {
		create(i)
	}
	w.flush()
	w.compact(w.Stats().Revision / 2)
	w.pass(compactionGrace)
	var saved bytes.Buffer
	saved.Grow(int(w.Stats().MemoryBytes))
	snapshot := w.Snapshot()
	_, err := snapshot.WriteTo(&saved)
	same(b, "error", err, nil)
	snapshot.Close()
	for b.Loop() {
		restored, err := Restore(bytes.NewReader(saved.Bytes()))
		same(b, "error", err, nil)
		b.StopTimer()
		same(b, "keys", restored.Stats().Keys, int64(*benchKeys))
		restored.Close()
		b.StartTimer()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N**benchKeys), "ns/op")
}
