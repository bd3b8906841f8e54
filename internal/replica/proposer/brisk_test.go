package proposer

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// waitsForAnswer has the router write, and take so long for the recall of a read. It reports whether the read waited for that.
func (s *recallScene) waitsForAnswer(took time.Duration) (waited bool) {
	s.write(s.p.recalls.issued)
	before := s.reads
	s.read()
	waited = s.answeredAfter(took) == before
	s.hold(0)
	s.answeredAfter(0)
	return waited
}

func TestReadsWaitForARouterThatIsAlwaysSlowAndNotForOneThatIsLate(t *testing.T) {
	s := newRecallScene(t)
	if !s.waitsForAnswer(time.Millisecond) || !s.waitsForAnswer(3*time.Millisecond) {
		t.Fatal("a read did not wait for a punctual router")
	}
	for range 2 {
		if s.waitsForAnswer(10 * time.Millisecond) {
			t.Error("a read waited for an answer that was late")
		}
	}
	for range len(lastAnswers{}.took) {
		s.waitsForAnswer(10 * time.Millisecond)
	}
	if !s.waitsForAnswer(10 * time.Millisecond) {
		t.Error("reads still overtake a router that has become slow for good")
	}
}

func TestAReadOfTheFrontierLeavesAnOverdueHolderToABar(t *testing.T) {
	s := newRecallScene(t)
	s.order()
	holder := &s.router.Router
	acknowledge := func(released shardapi.Stamp) {
		s.now += time.Millisecond
		s.p.Released(s.node, holder, shardapi.Release{Heard: holder.holding.given, Released: released, Keeps: true}, s.now)
	}
	s.p.Released(s.node, holder, shardapi.Release{Keeps: true}, s.now)
	acknowledge(holder.holding.given)
	old := shardapi.Permit{Term: s.node.Term(), Stamp: holder.holding.given}
	var bar shardapi.Permit
	read := func() {
		s.now += time.Millisecond
		s.p.ReadUnlessLate(s.node, s.now, func(bool) { s.reads++ }, func(p shardapi.Permit) { bar = p })
	}

	read()
	if acknowledge(old.Stamp); s.answeredAfter(15*time.Millisecond) != 0 || !bar.IsZero() {
		t.Fatal("the read did not wait for a holder that was waiting for its client")
	}
	if acknowledge(holder.holding.given); s.answeredAfter(0) != 1 {
		t.Fatal("the read still waits")
	}

	old.Stamp = holder.holding.given
	read()
	if s.answeredAfter(10*time.Millisecond) != 1 || !old.VoidAt(bar) {
		t.Fatalf("beside a silent holder of %+v, %d reads were answered and the bar is %+v", old, s.reads, bar)
	}
	if s.p.raiseBar(shardapi.Permit{Term: bar.Term - 1, Stamp: bar.Stamp}) || !s.p.raiseBar(bar) {
		t.Error("the leader did not tell its own permit from its predecessor's")
	}
	for permit, wanted := range map[shardapi.Permit]int{old: 1, bar: 0} {
		received, before := new(Batch), s.router.overtaken
		received.Add(holder, &shardapi.WriteRequest{Term: s.node.Term(), AppendBy: time.Hour, Permit: permit})
		if s.p.Enqueue(holder, received, s.now); s.router.overtaken-before != wanted {
			t.Errorf("under the bar %+v, a write with %+v was overtaken %d times", bar, permit, s.router.overtaken-before)
		}
	}
}

func TestLostPacketsDoNotMakeReadsWaitUnlessAWriteStarves(t *testing.T) {
	s := newRecallScene(t)
	s.waitsForAnswer(time.Millisecond)
	for range 2 * len(lastAnswers{}.took) {
		if s.waitsForAnswer(200 * time.Millisecond) {
			t.Fatal("a read waited for an answer that TCP had sent again")
		}
	}
	s.p.Held(s.node, &s.router.Router, shardapi.Hold{Starving: true}, s.now)
	if !s.waitsForAnswer(200 * time.Millisecond) {
		t.Error("a read did not wait for a router whose write starves")
	}
	for range longestLoss / time.Second {
		s.waitsForAnswer(time.Second)
	}
	if !s.waitsForAnswer(time.Second) {
		t.Error("reads still overtake a router that has become far for good")
	}
}
