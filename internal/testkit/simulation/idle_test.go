package simulation

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// idleShard returns a shard of three whose clients have stopped, and its leader.
func idleShard(t *testing.T, seed uint64) (*world, *machine) {
	w := newWorld(seed, nil)
	t.Cleanup(w.stop)
	w.start(3, 3)
	w.awaitRecovery()
	for _, c := range w.clients {
		c.open = false
	}
	w.runFor(5 * time.Second)
	return w, w.leader()
}

func TestAnIdleShardSleepsAndKeepsItsLeader(t *testing.T) {
	w, leader := idleShard(t, 1)
	term, quiet := leader.process.node.Term(), map[uint64]int{}
	const ticks = 1000
	for range ticks {
		w.runFor(tickEvery)
		for _, m := range w.machines {
			if status := m.process.node.Status(); !status.Healthy || status.Term != term {
				t.Fatalf("replica %d at %v: %+v", m.id, w.now, status)
			}
			quiet[m.id] += min(m.process.node.QuietTicks(), 1)
		}
	}
	for id, n := range quiet {
		if n < ticks*3/4 {
			t.Errorf("replica %d could sleep at %d ticks of %d", id, n, ticks)
		}
	}
}

func TestAnIdleLeaderThatPausesIsReplaced(t *testing.T) {
	for seed := range uint64(20) {
		w, leader := idleShard(t, seed)
		leader.paused++
		replaced := func() bool {
			for _, m := range w.machines {
				if m != leader && m.process.node.Serving() {
					return true
				}
			}
			return false
		}
		if !w.runUntil(600*time.Millisecond, replaced) {
			t.Errorf("seed %d: no new leader after 600 ms", seed)
		}
	}
}

func TestNoMajorityVouchesForALeaderThatWasReplaced(t *testing.T) {
	w, leader := idleShard(t, 2)
	status := leader.process.node.Status()
	reign := shardapi.Reign{History: status.Name(), Term: status.Term, Leader: leader.id, Roster: status.Roster, Voters: 3}
	vouching := func(r shardapi.Reign) (count int) {
		for _, m := range w.machines {
			if m.process.node.Vouches(r) {
				count++
			}
		}
		return count
	}
	if !w.runUntil(time.Second, func() bool { return vouching(reign) == 3 }) {
		t.Fatal("the replicas do not vouch for their leader")
	}
	if smaller := (shardapi.Reign{History: reign.History, Term: reign.Term, Leader: reign.Leader, Roster: status.Roster, Voters: 1}); leader.process.node.Vouches(smaller) {
		t.Error("the leader vouches to a reader that would ask too few voters")
	}
	leader.paused++
	w.runFor(2 * time.Second)
	if !leader.process.node.Vouches(reign) || vouching(reign) != 1 {
		t.Errorf("%d replicas vouch for the old leader; want only itself", vouching(reign))
	}
}
