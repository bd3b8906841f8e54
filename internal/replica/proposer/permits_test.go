package proposer

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestHoldersThatKeepStallingCostFewerAndFewerFloors(t *testing.T) {
	node, p, router, now := newLoneLeader(t).node, New(topology.Bulk.Policy()), &Router{Conn: deafConn{}}, time.Minute
	p.Order(Ordering{State: func() (uint64, int64) { return 0, 1 }, TickIn: func(time.Duration) {}}, 0)
	p.SetRole(node.Term(), true, now)
	floorAfter := func() time.Duration {
		p.Released(node, router, shardapi.Release{Keeps: true}, now)
		p.ReadAfterWrites(node, 1, now, func(bool) {})
		began := now
		for floor := p.floor; p.floor == floor && now < began+time.Minute; p.Tick(node, now) {
			now += time.Millisecond
		}
		return now - began
	}
	for _, ms := range []int64{100, 400, 1600, 3200, 3200} {
		if took := floorAfter(); took.Milliseconds() != ms {
			t.Errorf("a floor came after %v, want %d ms", took, ms)
		}
	}
	if now += mostDoublings * calmFor; floorAfter() != 100*time.Millisecond {
		t.Error("old silences still count")
	}

	p.Released(node, router, shardapi.Release{Keeps: true}, now)
	p.ReadAfterWrites(node, 1, now, func(bool) {})
	floor := p.floor
	if p.Tick(node, now+time.Minute); p.floor != floor {
		t.Error("the leader took its own stall for a holder's silence")
	}
}

// order gives the scene's shard its first stripes, and answers the read that waits for the first floor.
func (s *recallScene) order() {
	s.p.Order(Ordering{State: func() (uint64, int64) { return 0, 1 }, TickIn: func(time.Duration) {}}, s.now)
	s.read()
	if s.commit(); s.answeredAfter(time.Minute) != 1 {
		s.t.Fatal("the first floor did not let a read go on")
	}
	s.reads = 0
}

func (s *recallScene) commit() {
	s.p.Take(s.node, s.now)
	s.p.Propose(s.node, []byte("entry"), s.now)
	s.work()
}

// A router that has not heard of the switch sends its grants, Revokes and Compacts with a stamp, and no permit.
func TestReadsSettleWritesWithoutPermitsAfterTheFirstStripes(t *testing.T) {
	t.Run("one that comes after the read", func(t *testing.T) {
		s := newRecallScene(t)
		s.order()
		before := s.p.recalls.issued
		if s.read(); s.answeredAfter(0) != 1 || s.write(before) {
			t.Error("the read was not answered, or a write followed it whose client had not been heard since")
		}
	})
	t.Run("one that its router holds", func(t *testing.T) {
		s := newRecallScene(t)
		s.order()
		before := s.p.recalls.issued
		s.write(before)
		s.read()
		s.p.Released(s.node, &Router{Conn: deafConn{}}, shardapi.Release{Keeps: true}, s.now) // which takes a later stamp
		if s.hold(300 * time.Millisecond); s.answeredAfter(200*time.Millisecond) != 0 || !s.write(before) {
			t.Fatal("the read did not wait for the write that was held")
		}
		if s.hold(0); s.answeredAfter(0) != 1 || s.write(before) || !s.write(s.router.recall) {
			t.Error("the read still waits, or the stamp did not decide which write may follow it")
		}
	})
	t.Run("one in the queue, from a router that is silent", func(t *testing.T) {
		s := newRecallScene(t)
		s.order()
		received := new(Batch)
		received.Add(&s.router.Router, &shardapi.WriteRequest{Term: s.node.Term(), AppendBy: time.Hour, Tied: true, Stamp: s.p.recalls.issued})
		s.p.Enqueue(&s.router.Router, received, s.now)
		for range 2 {
			if s.read(); s.answeredAfter(time.Minute) != 0 {
				t.Fatal("a read passed the write")
			}
		}
		if s.commit(); s.answeredAfter(0) != 2 {
			t.Error("the reads still wait")
		}
	})
}
