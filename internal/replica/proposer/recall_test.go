package proposer

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A paperRouter keeps the latest that its leader has told it.
type paperRouter struct {
	Router
	deafConn
	recall    shardapi.Stamp
	overtaken int
}

func (r *paperRouter) Queue(kind link.Kind, payload func([]byte) []byte) {
	if kind == shardapi.FrameRecall {
		r.recall, _ = shardapi.ParseStamp(payload(nil))
	} else if answer, _ := shardapi.ParseWriteAnswer(payload(nil)); kind == shardapi.FrameWriteAnswer && answer.Reply.Code == shardapi.Overtaken {
		r.overtaken++
	}
}

// A recallScene is a lone leader, and one router that has just written.
type recallScene struct {
	*loneLeader
	p      *Proposer
	router *paperRouter
	now    time.Duration
	reads  int // that have been answered
}

func newRecallScene(t *testing.T) *recallScene {
	s := &recallScene{loneLeader: newLoneLeader(t), p: New(topology.Normal.Policy()), router: new(paperRouter), now: time.Minute}
	s.router.Conn = s.router
	s.p.SetRole(s.node.Term(), true, s.now)
	s.write(0)
	return s
}

// write reports whether a client's write with that stamp was appended.
func (s *recallScene) write(stamp shardapi.Stamp) bool {
	received, overtaken := new(Batch), s.router.overtaken
	received.Add(&s.router.Router, &shardapi.WriteRequest{Term: s.node.Term(), AppendBy: time.Hour, Tied: true, Stamp: stamp})
	s.p.Enqueue(&s.router.Router, received, s.now)
	appended := s.p.Take(s.node, s.now).Len() == 1
	s.p.Propose(s.node, []byte("entry"), s.now)
	if s.work(); appended == (s.router.overtaken > overtaken) {
		s.t.Fatalf("a write's answer does not fit its fate: appended is %v", appended)
	}
	return appended
}

func (s *recallScene) read() {
	s.p.ReadAfterWrites(s.node, 1, s.now, func(bool) { s.reads++ })
}

func (s *recallScene) hold(length time.Duration) {
	s.p.Held(s.node, &s.router.Router, shardapi.Hold{Stamp: s.router.recall, For: length}, s.now)
}

// answeredAfter lets time pass, and returns how many reads have been answered.
func (s *recallScene) answeredAfter(d time.Duration) int {
	s.now += d
	s.p.Tick(s.node, s.now)
	s.work()
	return s.reads
}

func TestAReadWaitsForAHoldAndThenBarsOlderWrites(t *testing.T) {
	s := newRecallScene(t)
	s.read()
	if s.hold(300 * time.Millisecond); s.answeredAfter(200*time.Millisecond) != 0 || !s.write(0) {
		t.Fatal("the read did not wait for the write that was held")
	}
	if s.hold(0); s.answeredAfter(0) != 1 {
		t.Fatal("the read still waits")
	}
	if s.write(0) || !s.write(s.router.recall) {
		t.Error("the stamp did not decide which write may follow the read")
	}
}

func TestAReadDoesNotWaitForTheHoldsOfLaterReads(t *testing.T) {
	s := newRecallScene(t)
	var stamps []shardapi.Stamp
	for range 3 {
		s.read()
		s.hold(shardapi.LongestHold)
		stamps = append(stamps, s.router.recall)
		s.answeredAfter(overlapAfter)
	}
	for i, stamp := range stamps {
		s.p.Held(s.node, &s.router.Router, shardapi.Hold{Stamp: stamp}, s.now)
		if s.answeredAfter(0) != i+1 || s.write(stamp-1) || !s.write(stamp) {
			t.Fatalf("after release %d of %v, %d reads were answered, or the wrong writes barred", i+1, stamps, s.reads)
		}
	}
}

func TestASilentRouterDelaysReadsOnceAndBriefly(t *testing.T) {
	s := newRecallScene(t)
	if s.read(); s.answeredAfter(leastSlack) != 1 {
		t.Fatal("the first read still waits")
	}
	if s.read(); s.answeredAfter(0) != 2 {
		t.Fatal("the second read waits too")
	}
	if s.write(s.router.recall) {
		t.Error("a write followed a read that its router had not heard of")
	}
}

func TestARouterWhoseWritesWaitIsRecalledThoughItWasLate(t *testing.T) {
	s := newRecallScene(t)
	s.read()
	s.answeredAfter(leastSlack)
	s.p.Held(s.node, &s.router.Router, shardapi.Hold{Stamp: s.router.recall, More: true}, s.now)
	if s.read(); s.answeredAfter(0) != 1 {
		t.Error("the next read did not wait for it")
	}
}

func TestReadsComeToWaitForAFarRouter(t *testing.T) {
	const roundTrip = time.Second
	s := newRecallScene(t)
	for range 3 {
		stamp := s.router.recall
		s.read()
		s.answeredAfter(roundTrip)
		passed := s.write(stamp)
		if s.hold(0); passed {
			return
		}
	}
	t.Error("reads overtake all its writes")
}

func TestAVouchedReadBarsOlderWritesToo(t *testing.T) {
	s := newRecallScene(t)
	reign := shardapi.Reign{Leader: 1, Term: s.node.Term(), History: s.node.Name(), Roster: s.node.Status().Roster, Voters: 1}
	if s.p.Vouches(s.node, reign, s.now) {
		t.Fatal("a read went ahead of a router that is writing")
	}
	if s.now += 2 * idleAfter; !s.p.Vouches(s.node, reign, s.now) || s.write(0) {
		t.Error("the leader did not vouch, or then took a write from before")
	}
}
