package fanout

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

var seeds = flag.Uint64("seeds", 25, "how many seeds the tests against the model run")

// Random writes, compactions, watches and slow readers, over a feed that fails
// and reads from a lagging replica. Every response is checked against a model.
func TestStreamsMatchTheModel(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { runModel(t, seed, 0, false) })
		})
	}
}

func TestStreamsMatchTheModelBehindALateFeed(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { runModel(t, seed, 3*tickInterval, false) })
		})
	}
}

func TestStreamsMatchTheModelOnAShardWithGaps(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { runModel(t, seed, time.Duration(seed%2)*tickInterval, true) })
		})
	}
}

type model struct {
	t         *testing.T
	random    *rand.Rand
	shard     *testShard
	keys      map[string]*mvccpb.KeyValue
	events    []*mvccpb.Event
	revision  int64
	compacted int64
	streams   []*modelStream
	room      int // of each turn
}

type modelStream struct {
	*testClient
	creating []*modelWatch
	watches  map[int64]*modelWatch
}

type modelWatch struct {
	request            *pb.WatchCreateRequest
	askedAt, compacted int64 // the model's, when it was asked for
	next               int64 // where a client would resume
	owed               int64 // a progress request was made at this revision
	canceling          bool
}

func runModel(t *testing.T, seed uint64, feedPause time.Duration, hasGaps bool) {
	random := rand.New(rand.NewPCG(seed, 0))
	shard := newTestShard(t, Options{HistoryBytes: 1 << (8 + random.IntN(14)), ProgressInterval: 300 * time.Millisecond})
	if hasGaps {
		addGaps(shard)
	}
	shard.mu.Lock()
	shard.chaos = rand.New(rand.NewPCG(seed, 1))
	shard.mu.Unlock()
	m := &model{t: t, random: random, shard: shard, keys: map[string]*mvccpb.KeyValue{}, revision: 1, room: 1 << (seed % 5 * 5)}
	for range 4 {
		m.streams = append(m.streams, m.dial())
	}
	shard.slowFeed(feedPause)
	for range 600 {
		if m.act(); feedPause > 0 {
			time.Sleep(feedPause / 20)
		}
	}
	shard.slowFeed(0)
	// At rest, a progress request must bring every surviving watch to the last revision.
	shard.replicate(1 << 30)
	for _, s := range m.streams {
		m.read(s, 1<<30, 250*time.Millisecond)
		m.requestProgress(s)
	}
	for _, s := range m.streams {
		for deadline := time.Now().Add(time.Minute); s.unsettled(); m.read(s, 1, time.Second) {
			if time.Now().After(deadline) {
				t.Fatalf("a stream has gone quiet: %d creations pending, watches %v", len(s.creating), s.watches)
			}
		}
		s.close()
	}
	if stats := shard.hub.Stats(); stats.Watches != 0 || stats.HistoryBytes != 0 {
		t.Errorf("with no streams, the hub has %+v", stats)
	}
}

func (s *modelStream) unsettled() bool {
	return len(s.creating) > 0 || slices.ContainsFunc(slices.Collect(maps.Values(s.watches)),
		func(w *modelWatch) bool { return w.owed != 0 || w.canceling })
}

func (m *model) dial() *modelStream {
	return &modelStream{testClient: dialWithRoom(m.t, m.shard.resolve, false, m.room), watches: map[int64]*modelWatch{}}
}

func (m *model) key() string { return fmt.Sprintf("%c/%d", 'a'+m.random.IntN(4), m.random.IntN(20)) }

func (m *model) act() {
	i := m.random.IntN(len(m.streams))
	s := m.streams[i]
	switch n := m.random.IntN(200); {
	case n < 70:
		m.putSome()
	case n < 80:
		m.deleteSome()
	case n < 100:
		m.create(s)
	case n < 106:
		if ids := slices.Sorted(maps.Keys(s.watches)); len(ids) > 0 {
			id := ids[m.random.IntN(len(ids))]
			s.watches[id].canceling = true
			s.cancel(id)
		}
	case n < 110:
		m.requestProgress(s)
	case n < 112:
		if revision := m.revision - m.random.Int64N(30); revision > m.compacted {
			m.compacted = revision
			m.shard.compact(revision)
			if m.random.IntN(2) == 0 {
				m.shard.forget()
			}
		}
	case n < 113:
		s.close()
		m.streams[i] = m.dial()
	case n < 130:
		m.shard.replicate(m.random.IntN(10))
	case n < 150:
		time.Sleep(time.Duration(m.random.IntN(10)) * time.Millisecond)
	default:
		m.read(s, 1+i*i*8, time.Millisecond) // the first stream is always behind
	}
}

func (m *model) putSome() {
	txn := new(pb.TxnRequest)
	m.revision++
	for range 1 + m.random.IntN(3) {
		key := m.key()
		kv := &mvccpb.KeyValue{
			Key: []byte(key), Value: fmt.Append(nil, m.revision, strings.Repeat("v", m.random.IntN(200))),
			CreateRevision: m.revision, ModRevision: m.revision, Version: 1,
		}
		prev := m.keys[key]
		if prev != nil {
			if prev.ModRevision == m.revision {
				continue
			}
			kv.CreateRevision, kv.Version = prev.CreateRevision, prev.Version+1
		}
		m.keys[key], m.events = kv, append(m.events, &mvccpb.Event{Kv: kv, PrevKv: prev})
		put := &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: kv.Key, Value: kv.Value}}
		txn.Success = append(txn.Success, &pb.RequestOp{Request: put})
	}
	m.shard.write(shardapi.OpTxn, txn)
}

func (m *model) deleteSome() {
	start, revision := m.key(), m.revision+1
	for _, key := range slices.Sorted(maps.Keys(m.keys)) {
		if strings.HasPrefix(key, start) {
			kv := &mvccpb.KeyValue{Key: []byte(key), ModRevision: revision}
			m.events = append(m.events, &mvccpb.Event{Type: mvccpb.Event_DELETE, Kv: kv, PrevKv: m.keys[key]})
			m.revision = revision
			delete(m.keys, key)
		}
	}
	m.shard.deleteRange(start, string(etcdwire.PrefixEnd(start)))
}

func (m *model) create(s *modelStream) {
	r := &pb.WatchCreateRequest{Key: []byte(m.key()), PrevKv: m.random.IntN(3) == 0, ProgressNotify: m.random.IntN(4) == 0}
	switch m.random.IntN(10) {
	case 0:
		r.RangeEnd = []byte{0}
	case 1:
		r.Key, r.RangeEnd = r.Key[:1], []byte{r.Key[0] + 1}
	case 2, 3:
		r.RangeEnd = etcdwire.PrefixEnd(string(r.Key))
	}
	if m.random.IntN(2) == 0 {
		r.StartRevision = max(1, m.revision+10-m.random.Int64N(60))
	}
	if filter := m.random.IntN(8); filter < 2 {
		r.Filters = append(r.Filters, pb.WatchCreateRequest_FilterType(filter))
	}
	s.creating = append(s.creating, &modelWatch{request: r, askedAt: m.revision, compacted: m.compacted})
	s.create(r)
}

func (m *model) requestProgress(s *modelStream) {
	for _, w := range s.watches {
		if w.request.StartRevision <= m.revision {
			w.owed = m.revision
		}
	}
	s.requestProgress()
}

func (m *model) read(s *modelStream, most int, wait time.Duration) {
	for deadline := time.Now().Add(5 * time.Second); most > 0 && time.Now().Before(deadline); most-- {
		r := s.poll(wait)
		if r == nil {
			return
		}
		m.check(s, r)
	}
}

func (m *model) check(s *modelStream, r *pb.WatchResponse) {
	w, revision := s.watches[r.WatchId], r.Header.Revision
	if r.CompactRevision != 0 && w != nil && w.request.PrevKv && w.request.ProgressNotify {
		if revision != pastEveryWatch {
			m.t.Fatalf("a proxy would join later watches to %v", r)
		}
		revision = 0
	}
	switch {
	case revision > m.revision:
		m.t.Fatalf("%v is ahead of revision %d", r, m.revision)
	case r.Created:
		if w != nil || r.Canceled || revision < s.creating[0].askedAt {
			m.t.Fatalf("%v answers %+v", r, s.creating[0])
		}
		w, s.creating = s.creating[0], s.creating[1:]
		if w.next = w.request.StartRevision; w.next == 0 {
			w.next = revision + 1
		}
		s.watches[r.WatchId] = w
	case r.WatchId == noWatchID:
		for _, w := range s.watches {
			m.checkMove(w, r)
		}
	case w == nil:
		m.t.Fatalf("%v is for no watch", r)
	case r.Canceled:
		if r.CompactRevision == 0 && !w.canceling || r.CompactRevision != 0 && (w.next >= r.CompactRevision || r.CompactRevision > m.compacted) {
			m.t.Fatalf("%v ends %+v; compacted %d", r, w, m.compacted)
		}
		delete(s.watches, r.WatchId)
	default:
		m.checkMove(w, r)
	}
}

// checkMove checks that a response holds exactly the watch's events up to its header's revision.
func (m *model) checkMove(w *modelWatch, r *pb.WatchResponse) {
	revision, start := r.Header.Revision, w.request.StartRevision
	if revision < w.next-1 || revision < start || start != 0 && start < w.compacted {
		m.t.Fatalf("%v is out of place for %+v", r, w)
	}
	want := m.eventsFor(w.request, w.next, revision)
	same := func(got, want *mvccpb.Event) bool {
		if got.PrevKv == nil && want.Kv.ModRevision <= m.compacted { // the previous version may be gone
			want = &mvccpb.Event{Type: want.Type, Kv: want.Kv}
		}
		return proto.Equal(got, want)
	}
	if !slices.EqualFunc(r.Events, want, same) {
		m.t.Fatalf("watch %+v through %d:\n got %v\nwant %v", w, revision, r.Events, want)
	}
	w.next = revision + 1
	if len(r.Events) == 0 && revision >= w.owed {
		w.owed = 0
	}
}

func (m *model) eventsFor(r *pb.WatchCreateRequest, from, through int64) (events []*mvccpb.Event) {
	start, end := string(r.Key), string(r.RangeEnd)
	for _, e := range m.events {
		key := string(e.Kv.Key)
		if e.Kv.ModRevision < from || e.Kv.ModRevision > through ||
			key != start && (key < start || end != "\x00" && key >= end) ||
			slices.Contains(r.Filters, pb.WatchCreateRequest_FilterType(e.Type)) {
			continue
		}
		if !r.PrevKv {
			e = &mvccpb.Event{Type: e.Type, Kv: e.Kv}
		}
		events = append(events, e)
	}
	return events
}
