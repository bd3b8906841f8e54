package simulation

import (
	"testing"
	"time"
)

// eachShard runs a test on sound shards of three and five, with several seeds.
func eachShard(t *testing.T, test func(w *world, seed uint64)) {
	for seed := range uint64(6) {
		w := newWorld(seed, nil)
		t.Cleanup(w.stop)
		size := 3 + 2*int(seed%2)
		w.start(size, size)
		w.awaitRecovery()
		test(w, seed)
	}
}

func (w *world) highestTerm() (term uint64) {
	for _, m := range w.machines {
		if m.process != nil {
			term = max(term, m.process.node.Term())
		}
	}
	return term
}

// stallNetwork holds every message between replicas for a while.
func (w *world) stallNetwork(d time.Duration) {
	for _, from := range w.machines {
		for _, to := range w.machines {
			w.after(d, w.network.sever(route{from.id, to.id}, true))
		}
	}
	w.runFor(d)
}

// replaceLeader pauses the leader until another serves, and reports whether that took no longer than limit.
func (w *world) replaceLeader(limit time.Duration) bool {
	old := w.leader()
	old.paused++
	replaced := w.runUntil(limit, func() bool {
		for _, m := range w.machines {
			if m != old && m.process.node.Serving() {
				return true
			}
		}
		return false
	})
	old.paused--
	old.process.wake()
	w.runFor(time.Second)
	return replaced
}

func TestASlowNetworkKeepsALeader(t *testing.T) {
	eachShard(t, func(w *world, seed uint64) {
		w.network.latency = 500 * time.Millisecond
		w.replaceLeader(20 * time.Second)
		w.runFor(5 * time.Second)
		term, since := w.highestTerm(), w.now
		if w.runFor(20 * time.Second); w.highestTerm() != term || !w.writesSince(since)() {
			t.Errorf("seed %d: the term went from %d to %d; writes: %v", seed, term, w.highestTerm(), w.writesSince(since)())
		}
	})
}

func TestSharedStallsCostOneElectionAndAreForgotten(t *testing.T) {
	eachShard(t, func(w *world, seed uint64) {
		var term uint64
		for i := range 10 {
			w.stallNetwork(700 * time.Millisecond)
			if w.runFor(2 * time.Second); i == 0 {
				term = w.highestTerm()
			}
		}
		if w.highestTerm() != term {
			t.Errorf("seed %d: after the first stall the term went from %d to %d", seed, term, w.highestTerm())
		}
		if w.runFor(time.Minute); !w.replaceLeader(600 * time.Millisecond) {
			t.Errorf("seed %d: a minute later, failover is still slow", seed)
		}
	})
}

func TestRealFailuresDoNotSlowTheNextFailover(t *testing.T) {
	eachShard(t, func(w *world, seed uint64) {
		for i := range 10 {
			leader := w.leader()
			follower := w.machines[int(leader.id)%len(w.machines)]
			w.after(time.Second, w.network.sever(route{leader.id, follower.id}, true))
			if w.runFor(2 * time.Second); !w.replaceLeader(600 * time.Millisecond) {
				t.Fatalf("seed %d: failover %d took over 600 ms", seed, i)
			}
		}
	})
}

func TestASharedStallThatEndsUnevenlyMovesNothing(t *testing.T) {
	eachShard(t, func(w *world, seed uint64) {
		leader, term := w.leader(), w.highestTerm()
		for _, m := range w.machines {
			stall := 2 * time.Second
			if m == leader {
				stall += 800 * time.Millisecond
			}
			m.applyStalled++
			w.after(stall, func() { m.applyStalled-- })
		}
		if w.runFor(5 * time.Second); w.highestTerm() != term {
			t.Errorf("seed %d: the term went from %d to %d", seed, term, w.highestTerm())
		}
	})
}

func TestARejoiningReplicaCostsOneTerm(t *testing.T) {
	eachShard(t, func(w *world, seed uint64) {
		leader, term := w.leader(), w.highestTerm()
		follower := w.machines[int(leader.id)%len(w.machines)]
		follower.cutPower()
		follower.startAfter(0)
		w.runFor(3 * time.Second)
		if w.leader() != leader || w.highestTerm() != term+1 || !follower.process.node.Status().Proven {
			t.Errorf("seed %d: after term %d under replica %d: %+v", seed, term, leader.id, follower.process.node.Status())
		}
	})
}

func TestALeaderWithALongReplayMakesWay(t *testing.T) {
	eachShard(t, func(w *world, seed uint64) {
		old := w.leader()
		slow := w.machines[int(old.id)%len(w.machines)]
		slow.applyStalled++
		w.runFor(20 * time.Second)
		old.process.node.Handover(slow.id, "asked to")
		for range 10 { // it applies a little every 100 ms
			w.runFor(70 * time.Millisecond)
			applied := slow.process.applied
			slow.applyStalled--
			w.runUntil(30*time.Millisecond, func() bool { return slow.process.applied != applied })
			slow.applyStalled++
		}
		if w.leader() == nil {
			t.Errorf("seed %d: nobody serves", seed)
		}
	})
}

func TestARebootedReplicaVotesBeforeItHasReplayed(t *testing.T) {
	for seed := range uint64(6) {
		w := newWorld(seed, nil)
		t.Cleanup(w.stop)
		w.start(3, 3)
		w.awaitRecovery()
		leader := w.leader()
		rebooted := w.machines[leader.id%3]
		rebooted.cutPower()
		rebooted.applyStalled++
		rebooted.startAfter(0)
		w.runFor(2 * time.Second)
		leader.cutPower()
		if !w.runUntil(5*time.Second, w.writesSince(w.now)) || rebooted.process.node.Status().Readable {
			t.Errorf("seed %d: %+v", seed, rebooted.process.node.Status())
		}
	}
}
