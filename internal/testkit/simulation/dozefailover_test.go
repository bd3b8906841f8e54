package simulation

import (
	"slices"
	"testing"
	"time"
)

// A router whose call a dozing leader does not answer calls the followers, within calledAfter.
func TestAnIdleStripeThatIsCalledReplacesASilentLeaderAsSoonAsAnIdleShard(t *testing.T) {
	const promised, calledAfter = (300 + 150) * time.Millisecond, 120 * time.Millisecond // for a normal shard that is idle
	for _, dozes := range []bool{false, true} {
		for phase := time.Duration(0); phase < time.Second; phase += 170 * time.Millisecond {
			w := newWorld(1, nil)
			t.Cleanup(w.stop)
			w.dozes = dozes
			w.start(3, 3)
			w.awaitRecovery()
			if w.letClientsWork(false); dozes {
				w.awaitDoze()
			}
			w.runFor(10*time.Second + phase)
			leader, pausedAt := w.leader(), w.now
			leader.paused++
			w.runFor(calledAfter)
			for _, m := range w.machines {
				m.receive(func(p *process) { p.node.Rouse() })
			}
			w.require(2500*time.Millisecond, "there is no new leader", func() bool {
				return slices.ContainsFunc(w.machines, func(m *machine) bool { return m != leader && m.process.node.Serving() })
			})
			if took := w.now - pausedAt; took > promised {
				t.Errorf("with a doze: %v, and a pause %v into a second, the failover took %v", dozes, phase, took)
			}
		}
	}
}
