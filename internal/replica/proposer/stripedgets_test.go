package proposer

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/cpuload"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestDeferredGetsWaitToBeConfirmedTogether(t *testing.T) {
	s := newKeyScene(t)
	s.p.keyReads.open = openKeys{ranIndex: 1}
	confirmed, failed := 0, 0
	get := func() {
		s.p.ReadKeys(s.node, KeyRead{Keys: [][]byte{[]byte("a")}, Deferred: true, Done: func(_ KeyReadOutcome, ok bool) {
			if ok {
				confirmed++
			} else {
				failed++
			}
		}}, s.now)
	}
	get()
	get()
	s.answeredAfter(time.Second)
	if confirmed != 0 {
		t.Errorf("%d gets did not wait", confirmed)
	}
	s.p.ConfirmDeferred(s.node)
	get()
	s.work()
	s.p.SetRole(s.node.Term(), false, s.now)
	if confirmed != 2 || failed != 1 {
		t.Errorf("of two gets before the question and one after it, %d were confirmed, and %d failed with the reign", confirmed, failed)
	}
}

func TestAFloodsOrderingGroupConfirmsGetsByItsNextEntry(t *testing.T) {
	s := newRecallScene(t)
	s.p.policy = topology.Bulk.Policy()
	s.order()
	s.p.keyReads.open = openKeys{ranIndex: 1}
	s.p.gatherer.expected = 6
	report := new(Batch)
	report.Add(&s.router.Router, &shardapi.WriteRequest{Term: s.node.Term(), AppendBy: time.Hour, Command: shardapi.Command{Op: shardapi.OpReport}})
	s.p.proposedAt = s.now
	s.p.Enqueue(&s.router.Router, report, s.now)
	s.p.ReadKeys(s.node, KeyRead{Done: func(KeyReadOutcome, bool) { s.reads++ }}, s.now)
	if s.answeredAfter(0) != 0 || s.p.gathering(s.now) == 0 {
		t.Error("the read had a round of its own, or ended the gathering of reports")
	}
	s.commit()
	if s.answeredAfter(0) != 1 {
		t.Error("the entry did not confirm the read")
	}
}

func TestAStripesReadsGatherLongerOnlyWhileCPUIsShort(t *testing.T) {
	entriesWith := func(shortage cpuload.Shortage) int {
		s := newRecallScene(t)
		s.p.policy = topology.Bulk.Policy()
		s.p.Stripe(16)
		s.p.SetShortage(shortage)
		entries, _ := s.playReads(func(now time.Duration) int {
			if now%(300*time.Microsecond) == 0 {
				return 3
			}
			return 0
		})
		return entries
	}
	ample, short := entriesWith(cpuload.None), entriesWith(cpuload.Full)
	if ample < 200 || short > 60 {
		t.Errorf("a second had %d entries with ample CPU, and %d without", ample, short)
	}
}
