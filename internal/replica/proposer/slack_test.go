package proposer

import (
	"errors"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/testkit/knownbug"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// answerAfter has the router write, and then take that long to answer a recall. It returns how long the read waited.
func (s *recallScene) answerAfter(delay time.Duration) (waited time.Duration) {
	s.write(s.p.recalls.passed)
	before := s.reads
	s.read()
	for waited < delay && s.answeredAfter(0) == before {
		s.now, waited = s.now+time.Millisecond, waited+time.Millisecond
	}
	s.now += delay - waited
	s.hold(0)
	s.work()
	return waited
}

func TestARouterThatKeepsPausingCostsReadsLittleEachTime(t *testing.T) {
	s := newRecallScene(t)
	for pause := range 5 {
		if waited := s.answerAfter(2500 * time.Millisecond); waited > leastSlack {
			t.Fatalf("a read waited %v in pause %d", waited, pause)
		}
		s.answerAfter(time.Millisecond)
	}
}

func TestACriticalShardWaitsForASlowRouterOnlyIfItsReplicasAreAsSlow(t *testing.T) {
	const roundTrip = 700 * time.Millisecond
	for commit, want := range map[time.Duration]time.Duration{0: leastSlack, roundTrip: roundTrip} {
		s := newRecallScene(t)
		s.p.policy = topology.Critical.Policy()
		s.p.recalls.commits = delays{commit, commit}
		s.answerAfter(roundTrip)
		s.answerAfter(roundTrip)
		if waited := s.answerAfter(roundTrip); waited != want {
			t.Errorf("with commits of %v a read waited %v, not %v", commit, waited, want)
		}
	}
}

// writeLarge sends a write of 1.4 MB, and reports whether it was taken.
func (s *recallScene) writeLarge(stamp shardapi.Stamp) bool {
	received, overtaken := new(Batch), s.router.overtaken
	received.Add(&s.router.Router, &shardapi.WriteRequest{
		Term: s.node.Term(), AppendBy: time.Hour, Tied: true, Stamp: stamp, Command: shardapi.Command{Body: make([]byte, 1400_000)},
	})
	s.p.Enqueue(&s.router.Router, received, s.now)
	s.p.Take(s.node, s.now)
	s.p.Propose(s.node, []byte("entry"), s.now)
	s.work()
	return s.router.overtaken == overtaken
}

// resendLarge has a read overtake a large write, and another come while it is sent again. It reports whether it was then taken.
func (s *recallScene) resendLarge(transit time.Duration) bool {
	s.read()
	if s.answeredAfter(transit); s.writeLarge(0) {
		s.t.Fatal("a write followed a read that its router had not heard of")
	}
	s.hold(0)
	stamp := s.router.recall
	s.read()
	s.answeredAfter(transit)
	defer s.hold(0)
	return s.writeLarge(stamp)
}

func TestReadsWaitOnceForALargeWriteThatTheyOvertook(t *testing.T) {
	s := newRecallScene(t)
	if !s.resendLarge(1500 * time.Millisecond) {
		t.Fatal("it was overtaken again")
	}
	s.answerAfter(time.Millisecond)
	if waited := s.answerAfter(time.Second); waited > leastSlack {
		t.Errorf("a read waited %v when the write had passed", waited)
	}
}

func TestALargeWriteCrossesAThinLinkToACriticalShardThatIsRead(t *testing.T) {
	s := newRecallScene(t)
	s.p.policy = topology.Critical.Policy()
	var broken error
	if !s.resendLarge(1500 * time.Millisecond) {
		broken = errors.New("it was overtaken again")
	}
	knownbug.Shows(t, "reads starve the writes of a slow router on a critical shard", broken)
}
