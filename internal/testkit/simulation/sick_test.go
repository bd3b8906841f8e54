package simulation

import (
	"slices"
	"testing"
	"time"

	"example.com/keyspace.git/internal/replica/consensus"
)

// eachBusyShard is eachShard with prompt disks and links, and a write every few milliseconds. Replica 1 is the best placed, and leads.
func eachBusyShard(t *testing.T, test func(w *world, first *machine, seed uint64)) {
	for seed := range uint64(2) {
		w := newWorld(seed, nil)
		t.Cleanup(w.stop)
		w.network.latency, w.bestPlaced = time.Millisecond, 1
		w.start(3+2*int(seed), 3+2*int(seed))
		for _, m := range w.machines {
			m.syncTakes = time.Millisecond
		}
		w.awaitRecovery()
		w.require(time.Minute, "leadership does not go to its place", func() bool { return w.leader() == w.machines[0] })
		for _, c := range w.clients {
			c.pause = 60 * time.Millisecond
		}
		w.runFor(2 * time.Second)
		test(w, w.machines[0], seed)
	}
}

func TestALeaderAnswersWithoutItsOwnDisk(t *testing.T) {
	eachBusyShard(t, func(w *world, leader *machine, seed uint64) {
		leader.diskStalled++
		w.runFor(5 * time.Millisecond)
		stored, _ := leader.process.log.LastIndex()
		if !w.runUntil(200*time.Millisecond, w.writesSince(w.now)) || w.leader() != leader || leader.process.applied.Index <= stored {
			t.Errorf("seed %d: its disk has entry %d: %+v", seed, stored, leader.process.node.Status())
		}
		leader.cutPower() // the history checks that those writes are still there
		leader.diskStalled--
		leader.startAfter(0)
		w.awaitRecovery()
	})
}

func TestLeadershipLeavesASickMachineAndReturnsWhenItIsWell(t *testing.T) {
	eachBusyShard(t, func(w *world, sick *machine, seed uint64) {
		sick.syncTakes = 200 * time.Millisecond
		if !w.runUntil(3*time.Second, func() bool { return w.leader() != nil && w.leader() != sick }) {
			t.Fatalf("seed %d: the sick replica still leads", seed)
		}
		term := w.highestTerm()
		if w.runFor(40 * time.Second); w.highestTerm() != term {
			t.Fatalf("seed %d: the term went from %d to %d", seed, term, w.highestTerm())
		}
		for _, m := range w.machines {
			if illness := w.leader().process.node.IllnessOf(m.id); (illness == consensus.SlowDisk) != (m == sick) || (m != sick && illness != "") {
				t.Errorf("seed %d: replica %d has the illness %q", seed, m.id, illness)
			}
		}
		sick.syncTakes = time.Millisecond
		w.require(70*time.Second, "leadership does not return", func() bool { return w.leader() == sick }) // its successor may have doubled its cooldown
	})
}

func TestSlowDisksEverywhereMakeNobodySick(t *testing.T) {
	eachBusyShard(t, func(w *world, leader *machine, seed uint64) {
		term := w.highestTerm()
		for _, m := range w.machines {
			m.syncTakes = 200 * time.Millisecond
		}
		sick := func(m *machine) bool { return leader.process.node.IllnessOf(m.id) != "" }
		if w.runUntil(20*time.Second, func() bool { return w.highestTerm() != term || slices.ContainsFunc(w.machines, sick) }) {
			t.Errorf("seed %d: the term went from %d to %d, or a replica is called sick", seed, term, w.highestTerm())
		}
	})
}

func TestEveryStallOfALeaderIsShort(t *testing.T) {
	eachBusyShard(t, func(w *world, _ *machine, seed uint64) {
		for i := range 10 {
			stalled := w.leader()
			stalled.applyStalled++
			if !w.runUntil(450*time.Millisecond, func() bool { return w.leader() != nil && w.leader() != stalled }) {
				t.Fatalf("seed %d: stall %d did not move the leader", seed, i)
			}
			stalled.applyStalled--
			w.runFor(time.Second)
		}
	})
}

// A replica that a verdict has suspended is stranded. Any other serves some clients, even if it is sick or a router cannot reach it.
func TestAStrandedReplicaLeavesLeadershipToAnyOther(t *testing.T) {
	eachBusyShard(t, func(w *world, stranded *machine, seed uint64) {
		strand := func(span time.Duration) {
			for end := w.now + span; w.now < end; w.runFor(25 * time.Millisecond) {
				stranded.receive(func(p *process) {
					p.node.Stranded()
					p.node.Unreached(^consensus.Set(0))
				})
			}
		}
		if strand(time.Second); w.leader() == nil || w.leader() == stranded {
			t.Fatalf("seed %d: no other replica leads", seed)
		}
		term := w.highestTerm()
		if strand(35 * time.Second); w.highestTerm() != term {
			t.Errorf("seed %d: the term went from %d to %d", seed, term, w.highestTerm())
		}
		for range 5 {
			w.leader().receive(func(p *process) { p.node.Handover(0, "asked to") })
			if strand(200 * time.Millisecond); w.leader() == nil || w.leader() == stranded {
				t.Fatalf("seed %d: a handover leaves no other replica leading", seed)
			}
		}
	})
}

func TestLeadershipGoesWhereEveryRouterReaches(t *testing.T) {
	eachBusyShard(t, func(w *world, _ *machine, seed uint64) {
		complain := func(unreached consensus.Set, span time.Duration) {
			for end := w.now + span; w.now < end; w.runFor(100 * time.Millisecond) {
				for _, m := range w.machines {
					if !unreached.Has(m.id) {
						m.receive(func(p *process) { p.node.Unreached(unreached) })
					}
				}
			}
		}
		term := w.highestTerm()
		complain(1<<1|1<<2, 200*time.Millisecond)
		if w.leader() == nil || w.leader().id <= 2 {
			t.Fatalf("seed %d: a replica that routers reach does not lead", seed)
		}
		if complain(1<<1|1<<2, 35*time.Second); w.highestTerm() != term+1 {
			t.Errorf("seed %d: the term went from %d to %d", seed, term, w.highestTerm())
		}
	})
}

// handoversIn has routers complain of whichever replica leads.
func (w *world) handoversIn(span time.Duration) uint64 {
	term := w.highestTerm()
	for end := w.now + span; w.now < end; w.runFor(100 * time.Millisecond) {
		for _, m := range w.machines {
			if leader := w.leader(); leader != nil && m != leader {
				m.receive(func(p *process) { p.node.Unreached(1 << leader.id) })
			}
		}
	}
	return w.highestTerm() - term
}

func TestEveryCutOfALeaderFromItsRoutersIsShort(t *testing.T) {
	eachBusyShard(t, func(w *world, _ *machine, seed uint64) {
		for i := range 20 {
			if w.runFor(1500 * time.Millisecond); w.handoversIn(200*time.Millisecond) != 1 {
				t.Fatalf("seed %d: cut %d did not move the leader", seed, i)
			}
		}
	})
}

// On starved machines the load itself silences whichever replica leads, and each handover has routers send that load again.
func TestLeadershipDoesNotCircleWhenRoutersComplainOfEveryLeader(t *testing.T) {
	eachBusyShard(t, func(w *world, _ *machine, seed uint64) {
		for _, m := range w.machines {
			m.lateness = 2 * consensus.StarvedLateness
		}
		w.handoversIn(10 * time.Second)
		if n := w.handoversIn(15 * time.Second); n > 4 {
			t.Errorf("seed %d: %d handovers in 15 s", seed, n)
		}
		if w.runFor(7 * time.Second); w.handoversIn(200*time.Millisecond) != 1 {
			t.Errorf("seed %d: after a calm, a leader that is cut off stays", seed)
		}
	})
}

func TestStarvedFollowersSoonStopDeposingLeadersThatTheLoadSilences(t *testing.T) {
	eachBusyShard(t, func(w *world, _ *machine, seed uint64) {
		for _, m := range w.machines {
			m.lateness = 2 * consensus.StarvedLateness
		}
		electionsIn := func(span time.Duration) uint64 {
			term := w.highestTerm()
			for end := w.now + span; w.now < end; w.runFor(300 * time.Millisecond) {
				if leader := w.leader(); leader != nil {
					leader.paused++
					w.runFor(700 * time.Millisecond)
					leader.paused--
					leader.process.wake()
				}
			}
			return w.highestTerm() - term
		}
		if first, later := electionsIn(10*time.Second), electionsIn(15*time.Second); first == 0 || later > 2 {
			t.Errorf("seed %d: %d elections in the first 10 s, and %d in the next 15", seed, first, later)
		}
	})
}

func TestLeadershipLeavesASlowMachineOnlyForAMuchQuickerOne(t *testing.T) {
	eachBusyShard(t, func(w *world, slow *machine, seed uint64) {
		for _, m := range w.machines {
			m.slowness = 40
		}
		quick, term := w.machines[2], w.highestTerm()
		slow.slowness = 66
		w.runFor(5 * time.Second)
		if w.highestTerm() != term {
			t.Fatalf("seed %d: leadership moved to a machine that is little quicker", seed)
		}
		w.machines[1].slowness, quick.slowness = 31, 16
		w.require(5*time.Second, "leadership stays on the slow machine", func() bool { return w.leader() != nil && w.leader() != slow })
		for range 13 { // by when it would have gone back to its place
			slow.slowness = 66
			w.runFor(4 * time.Second)
			slow.slowness = 10
			w.runFor(time.Second)
		}
		if w.highestTerm() != term+1 {
			t.Fatalf("seed %d: the term went from %d to %d", seed, term, w.highestTerm())
		}
		w.require(70*time.Second, "leadership does not return", func() bool { return w.leader() == slow })
	})
}

func TestLeadershipDoesNotGoBackToAStarvedReplica(t *testing.T) {
	eachBusyShard(t, func(w *world, starved *machine, seed uint64) {
		term := w.highestTerm()
		starved.lateness = 2 * consensus.StarvedLateness
		w.runFor(70 * time.Second) // by when it would have gone back to its place
		if w.highestTerm() != term+1 || w.leader() == starved {
			t.Errorf("seed %d: the term went from %d to %d", seed, term, w.highestTerm())
		}
	})
}
