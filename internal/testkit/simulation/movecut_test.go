package simulation

import (
	"slices"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/roster"
)

// In these the power fails at one step of a move, and every machine comes back with an old cluster file. So only the logs say whom to wait for.

func eachMovingShard(t *testing.T, test func(w *world)) {
	for seed := range uint64(6) {
		w := newWorld(seed, nil)
		_, err := play(seed, []*world{w}, func() {
			w.addMachines(5)
			w.start(3, 3)
			w.awaitRecovery()
			w.moveFirstSeatTo(w.machines[3])
			test(w)
		})
		if err != nil {
			t.Error(err)
		}
	}
}

func (w *world) moveFirstSeatTo(m *machine) {
	w.wanted[0] = m.place()
	w.steer()
}

// awaitRoster returns the index that a leader has applied when its members first pass a test.
func (w *world) awaitRoster(wanted func(roster.Roster) bool) uint64 {
	w.require(recoveryLimit, "the move does not get so far", func() bool {
		return w.leader() != nil && w.leader().process.conf != nil && wanted(*w.leader().process.conf)
	})
	return w.leader().process.applied.Index
}

func (w *world) cutPowerAndStartAllBut(absent *machine) {
	for _, m := range w.inUse() {
		m.cutPower()
	}
	w.runFor(10 * time.Second) // so that no file is still on its way
	for _, m := range w.inUse() {
		if m.takeOldestFile(); m != absent {
			m.startAfter(0)
		}
	}
}

func (w *world) expectToWaitFor(absent *machine) {
	if w.serves() {
		violated("it serves without member %d", absent.member)
	}
	for _, m := range w.machines {
		m.learn()
	}
	absent.startAfter(0)
	w.awaitRecovery()
}

func TestAPowerCutWaitsForALearnerThatMayHaveItsVote(t *testing.T) {
	eachMovingShard(t, func(w *world) {
		newcomer := w.machines[3]
		w.awaitRoster(func(r roster.Roster) bool { return slices.Contains(r.In(roster.Voter), newcomer.member) })
		w.cutPowerAndStartAllBut(newcomer)
		w.expectToWaitFor(newcomer)
	})
}

func TestAPowerCutWaitsForALeaver(t *testing.T) {
	var played int
	eachMovingShard(t, func(w *world) {
		w.awaitRecovery()
		leaver := w.machines[3]
		w.moveFirstSeatTo(w.machines[4])
		removal := w.awaitRoster(func(r roster.Roster) bool { return r.Removed(leaver.member) })
		w.cutPowerAndStartAllBut(leaver)
		w.runFor(time.Millisecond)
		knowsItGone := func(m *machine) bool {
			if m.process == nil {
				return false
			}
			hard, _, _ := m.process.log.InitialState()
			return hard.GetCommit() >= removal
		}
		if !slices.ContainsFunc(w.machines, knowsItGone) {
			played++
			w.expectToWaitFor(leaver)
		}
	})
	if played == 0 {
		t.Error("the power never failed in time")
	}
}

func TestAPowerCutDoesNotWaitForARemovedMember(t *testing.T) {
	eachMovingShard(t, func(w *world) {
		w.awaitRecovery()
		w.cutPowerAndStartAllBut(nil)
		w.require(failoverLimit, "no write succeeds", w.writesSince(w.now))
	})
}
