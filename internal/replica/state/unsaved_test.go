package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// readsFrom returns the code of a list at a revision, and the list and the changes after it.
func (s *shard) readsFrom(revision int64) (shardapi.Code, string) {
	s.Helper()
	request := &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("z"), Revision: revision}
	code := s.Read(shardapi.OpRange, encode(request), nil).Code
	if code != shardapi.OK {
		return code, ""
	}
	_, kvs := s.page(shardapi.OpRange, request)
	var text []byte
	for _, kv := range kvs {
		text = append(text, encode(kv)...)
	}
	for _, e := range s.events(revision + 1) {
		text = append(text, encode(e)...)
	}
	return code, string(text)
}

// unsavedModel has a store that compacts for want of disk, another that compacts alike for no such reason, and a third that never does.
type unsavedModel struct {
	tight, plain, whole *shard
	random              *rand.Rand
	floor               int64 // from which tight must serve reads
	writtenAt           map[int64]time.Duration
}

func (m *unsavedModel) write(c shardapi.Command) {
	revision := m.whole.apply(c)[0].Revision
	m.tight.apply(c)
	m.plain.apply(c)
	if _, earlier := m.writtenAt[revision]; !earlier {
		m.writtenAt[revision] = m.tight.now
	}
}

func (m *unsavedModel) step() {
	stats, key := m.tight.Stats(), fmt.Sprint("k", m.random.IntN(6))
	compact := func(s *shard, revision int64, forDisk bool) {
		s.apply(shardapi.Command{Op: shardapi.OpCompact, Body: OwnCompaction{Revision: revision, ForDisk: forDisk}.Body()})
	}
	switch n := m.random.IntN(100); {
	case n < 60:
		m.write(putCommand(key, fmt.Append(nil, stats.Revision), 0))
	case n < 75:
		m.write(shardapi.Command{Op: shardapi.OpDeleteRange, Body: encode(&pb.DeleteRangeRequest{Key: []byte(key)})})
	case n < 92:
		revision := max(1, stats.Revision-m.random.Int64N(4))
		compact(m.tight, revision, true)
		compact(m.plain, revision, false)
	case n < 95:
		revision := 1 + m.random.Int64N(stats.Revision)
		compact(m.tight, revision, false)
		compact(m.plain, revision, false)
		m.floor = max(m.floor, revision)
	case n < 97:
		m.tight.restore(m.tight.disk())
		m.floor = max(m.floor, stats.CompactRevision)
	default:
		const maxAge = 20 * time.Second
		m.tight.LimitUnsaved(maxAge, 0)
		for m.floor < stats.CompactRevision && m.tight.now-m.writtenAt[m.floor+1] >= maxAge {
			m.floor++
		}
	}
	pause := time.Duration(100+m.random.IntN(2000)) * time.Millisecond
	for _, s := range []*shard{m.tight, m.plain, m.whole} {
		s.pass(pause)
	}
}

func TestUnsavedHistoryIsServedButIsNoPartOfTheState(t *testing.T) {
	for seed := range uint64(20) {
		m := &unsavedModel{newShard(t), newShard(t), newShard(t), rand.New(rand.NewPCG(seed, 0)), 1, map[int64]time.Duration{}}
		stepsWithUnsaved := 0
		for step := range 200 {
			m.step()
			if !bytes.Equal(m.tight.disk(), m.plain.disk()) {
				t.Fatalf("seed %d, step %d: the snapshots differ", seed, step)
			}
			stats := m.tight.Stats()
			for _, revision := range []int64{max(m.floor-1, 1), m.floor, 1 + m.random.Int64N(stats.Revision)} {
				code, got := m.tight.readsFrom(revision)
				_, want := m.whole.readsFrom(revision)
				if revision < m.floor && code != shardapi.Compacted || revision >= m.floor && got != want {
					t.Fatalf("seed %d, step %d: with a floor of %d, revision %d gives code %d and %q, not %q", seed, step, m.floor, revision, code, got, want)
				}
			}
			if m.floor < stats.CompactRevision {
				stepsWithUnsaved++
			}
		}
		if stepsWithUnsaved == 0 {
			t.Errorf("seed %d read no unsaved history", seed)
		}
	}
}

// withUnsavedHistory has written a MiB each second for 20 s, and compacted all that for want of disk.
func withUnsavedHistory(t *testing.T) *shard {
	s := newShard(t)
	for range 20 {
		s.put("k", make([]byte, 1<<20), 0)
		s.pass(time.Second)
	}
	s.do(shardapi.OpCompact, OwnCompaction{Revision: s.Stats().Revision, ForDisk: true}.Body(), shardapi.OK)
	s.pass(compactionGrace)
	return s
}

func TestUnsavedHistoryCountsAgainstMemoryAlone(t *testing.T) {
	s := withUnsavedHistory(t)
	if stats := s.Stats(); stats.HistoryBytes > 2<<20 || stats.AllHistoryBytes() < 19<<20 {
		t.Errorf("of %d bytes of history, a snapshot is to take %d", stats.AllHistoryBytes(), stats.HistoryBytes)
	}
	s.LimitUnsaved(time.Hour, 8<<20)
	s.pass(0)
	if held := s.Stats().AllHistoryBytes(); held < 6<<20 || held > 8<<20 {
		t.Errorf("with a limit of 8 MiB, it holds %d bytes", held)
	}
}

func TestNoWriteReadsUnsavedHistory(t *testing.T) {
	s := withUnsavedHistory(t)
	get := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("k"), Revision: 5}}}
	txn := encode(&pb.TxnRequest{Success: []*pb.RequestOp{get}})
	s.expect(s.Read(shardapi.OpReadTxn, txn, nil), shardapi.OK)
	s.do(shardapi.OpTxn, txn, shardapi.Compacted)
}

// The unified port asks each shard which revision has the age of a client's Compact, and there is none to compact to.
func TestACompactOfAnAgeEndsOlderUnsavedHistory(t *testing.T) {
	s := withUnsavedHistory(t)
	s.do(shardapi.OpRevisionOfAge, shardapi.Age(10*time.Second).Append(nil), shardapi.OK)
	old, _ := s.readsFrom(14)
	young, _ := s.readsFrom(15)
	if old != shardapi.Compacted || young != shardapi.OK {
		t.Errorf("the revisions on either side give codes %d and %d", old, young)
	}
}

func TestAStripeServesUnsavedHistoryUntilAClientCompacts(t *testing.T) {
	s := newStripedShard(t, 2)
	for range 10 {
		s.write(0, "k", 0)
	}
	stripe, cut := s.stripes[0], s.Stats().Revision
	_, want := stripe.readsFrom(3)
	report := s.stripes[1].report()
	report.Compact, report.CompactForDisk = cut, true
	s.do(shardapi.OpReport, report.Append(nil), shardapi.OK)
	stale, err := shardapi.ParseDirectives(s.Read(shardapi.OpDirectives, stripe.report().Append(nil), nil).Body)
	same(t, "reading directives", err, nil)
	s.report(stripe)
	stripe.commit()
	s.report(stripe)
	code, got := stripe.readsFrom(3)
	if stripe.Stats().CompactRevision != cut || got != want {
		t.Fatalf("compacted to %d for another stripe's disk, it gives code %d", stripe.Stats().CompactRevision, code)
	}

	s.do(shardapi.OpCompact, encode(&pb.CompactionRequest{Revision: 4}), shardapi.Compacted)
	s.report(stripe)
	same(t, "learning a stale answer", stripe.Learn(stale, nobodyWaits), nil)
	before, _ := stripe.readsFrom(3)
	at, _ := stripe.readsFrom(4)
	if before != shardapi.Compacted || at != shardapi.OK {
		t.Errorf("before and at a client's compaction, it gives codes %d and %d", before, at)
	}
}
