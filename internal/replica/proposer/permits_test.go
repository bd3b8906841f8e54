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
