package proposer

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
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
	if !s.resendLarge(1500 * time.Millisecond) {
		t.Error("it was overtaken again")
	}
}

// The router sends a write every 10 ms, and repeats those that are overtaken. A read always waits.
func TestASlowRouterAndACriticalShardsReadsTakeTurns(t *testing.T) {
	const step, span = 10 * time.Millisecond, 20 * time.Second
	for _, trip := range []time.Duration{150 * time.Millisecond, 700 * time.Millisecond} {
		s := newRecallScene(t)
		s.p.policy = topology.Critical.Policy()
		due := map[time.Duration][]func(){}
		var heard, recalled shardapi.Stamp // as the leader comes to see it, a round trip later
		var slowest, free time.Duration
		waiting := 0
		var write func(began time.Duration)
		write = func(began time.Duration) {
			if s.write(heard) {
				waiting, slowest = waiting-1, max(slowest, s.now-began)
				return
			}
			passed := s.p.recalls.passed
			due[s.now+trip] = append(due[s.now+trip], func() { heard = max(heard, passed); write(began) })
		}
		for start, asked := s.now, 0; s.now < start+span; s.now += step {
			for _, arrive := range due[s.now] {
				arrive()
			}
			if s.now < start+span/2 {
				waiting++
				write(s.now)
			}
			if s.answeredAfter(0) == asked {
				asked++
				s.read()
			}
			if stamp := s.router.recall; stamp != recalled {
				recalled, due[s.now+trip] = stamp, append(due[s.now+trip], func() {
					heard = max(heard, stamp)
					s.p.Held(s.node, &s.router.Router, shardapi.Hold{Stamp: stamp}, s.now)
				})
			}
			if s.now < start+span/2 && s.router.awaitedUntil <= time.Duration(s.p.recalls.issued)+leastSlack {
				free += step
			}
		}
		if waiting > 0 || slowest > 3*trip+longestRest || free < span/2/4 {
			t.Errorf("at %v, %d writes never passed, one took %v, and reads ran freely for %v", trip, waiting, slowest, free)
		}
	}
}
