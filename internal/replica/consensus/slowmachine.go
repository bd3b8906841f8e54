package consensus

import (
	"cmp"
	"slices"
)

// A leader's ticks can be on time while its machine is slow, and they are late under its own load too. So each replica is also told
// how much of its machine it lacks for other reasons than that load. Leadership leaves a machine that lacks much for one that lacks half
// as much, and does not come back meanwhile. See journal/leaders-leave-slow-machines.md.

// A Slowness is the percentage of its machine that a replica lacks, from 1 up. It is 0 if that is not known.
type Slowness int

// SlowMachine is the Slowness from which a leader looks for a better machine.
const SlowMachine Slowness = 30

func (s Slowness) muchWorseThan(other Slowness) bool {
	return s >= SlowMachine && other != 0 && s >= 2*other
}

// SetSlowness tells the Node of its own machine, before a tick.
func (n *Node) SetSlowness(s Slowness) { n.examiner.slowness = s }

// onSlowerMachine reports whether a peer would soon pass leadership back to this replica.
func (x *examiner) onSlowerMachine(id uint64) bool {
	return id != x.id && x.peers[id].slowness.muchWorseThan(x.slowness)
}

// onQuickerMachines returns the voters that should lead in this replica's place, best first.
func (x *examiner) onQuickerMachines() (quicker []uint64) {
	if x.slowness < SlowMachine {
		return nil
	}
	for _, id := range x.near(x.members.voters) {
		if id != x.id && x.isFit(id) && x.slowness.muchWorseThan(x.peers[id].slowness) {
			quicker = append(quicker, id)
		}
	}
	slices.SortStableFunc(quicker, func(a, b uint64) int { return cmp.Compare(x.peers[a].slowness, x.peers[b].slowness) })
	return quicker
}
