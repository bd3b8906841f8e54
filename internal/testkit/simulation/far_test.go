package simulation

import (
	"testing"
	"time"
)

func TestLeadershipLeavesAFarReplicaAndStaysAway(t *testing.T) {
	eachBusyShard(t, func(w *world, far *machine, seed uint64) {
		term := w.highestTerm()
		setTrips := func(amongOthers time.Duration) {
			for _, m := range w.machines {
				m.process.node.SetTrips(func(to uint64) time.Duration {
					if m == far || to == far.member {
						return 40 * time.Millisecond
					}
					return amongOthers
				})
			}
		}
		setTrips(20 * time.Millisecond)
		if w.runFor(5 * time.Second); w.highestTerm() != term {
			t.Errorf("seed %d: a network that is slow for all moved the leader", seed)
		}
		setTrips(2 * time.Millisecond)
		if w.runFor(10 * time.Second); w.leader() == far {
			t.Errorf("seed %d: the far replica still leads", seed)
		}
		if w.runUntil(130*time.Second, func() bool { return w.leader() == far }) {
			t.Errorf("seed %d: leadership returned to the far replica", seed)
		}
	})
}
