package simulation

import (
	"io"
	"slices"
	"testing"
	"time"
)

func (w *world) letClientsWork(open bool) {
	for _, c := range w.clients {
		c.open = open
	}
}

func (w *world) awaitDoze() {
	w.letClientsWork(false)
	w.require(5*time.Minute, "an unused group does not doze", func() bool {
		return !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.process == nil || !m.process.node.Dozing() })
	})
	w.runFor(w.upTo(2 * time.Second))
}

// withDozingGroup returns a run that takes a step with a group which dozes.
func withDozingGroup(step func(*world)) func(uint64, io.Writer) (Result, error) {
	return func(seed uint64, trace io.Writer) (Result, error) {
		w := newWorld(seed, trace)
		return play(seed, []*world{w}, func() {
			w.dozes = true
			w.start(3, 3)
			w.awaitRecovery()
			w.awaitDoze()
			step(w)
		})
	}
}

func TestRousingAnyReplicaWakesAllWithoutAnElection(t *testing.T) {
	runSeeds(t, withDozingGroup(func(w *world) {
		term := w.leader().process.node.Term()
		p := pick(w, w.machines...).process
		p.run(p.node.Rouse)
		w.runFor(time.Second)
		for _, m := range w.machines {
			if n := m.process.node; n.Dozing() || n.Term() != term || !n.Status().Healthy {
				violated("replica %d dozes: %v, and has %+v after term %d", m.id, n.Dozing(), n.Status(), term)
			}
		}
	}))
}

func TestADozingLeaderThatPausesIsReplaced(t *testing.T) {
	runSeeds(t, withDozingGroup(func(w *world) {
		leader := w.leader()
		leader.paused++
		w.require(2500*time.Millisecond, "a dozing group has no new leader", func() bool {
			return slices.ContainsFunc(w.machines, func(m *machine) bool { return m != leader && m.process.node.Serving() })
		})
		leader.paused--
		leader.process.wake()
		w.letClientsWork(true)
		w.awaitRecovery()
	}))
}

func TestFaultsThatBeginInADoze(t *testing.T) {
	runSeeds(t, withDozingGroup(func(w *world) {
		w.calm = false
		w.planFaults()
		w.runFor(w.upTo(3 * time.Second))
		w.letClientsWork(true)
		w.runFor(time.Second)
		if w.survivesFaults() {
			w.awaitRecovery()
		}
	}), "wiped disk")
}
