package consensus

import (
	"slices"

	"example.com/keyspace.git/internal/cluster/roster"
)

// Invariant: a member that a report calls well was running, and not stopping, after that report was asked for.
//
// Whoever restarts or removes a voter counts on the others. A leader takes a whole timeout to miss one that
// has stopped, and several restarts fit into that. So it calls the roll, with a number that no earlier answer can have.

type roll struct {
	number  uint64
	began   int
	present Set
	done    func(present Set)
}

// CallRoll calls done with the members that have answered, once all that are being heard have, or after a timeout. Done must not call the Node.
func (n *Node) CallRoll(done func(present Set)) {
	if !n.Serving() {
		done(0)
		return
	}
	r := roll{number: n.rand.Uint64() | 1, began: n.now, present: Set(roster.Bit(n.id)), done: done}
	for _, id := range n.members.others {
		n.send(id, Message{Roll: r.number})
	}
	n.rolls = append(n.rolls, r)
	n.closeRolls()
}

func (n *Node) answerRoll(from, number uint64) {
	if !n.sealing.stopping() {
		n.send(from, Message{Present: number})
	}
}

func (n *Node) hearPresent(from, number uint64) {
	if i := slices.IndexFunc(n.rolls, func(r roll) bool { return r.number == number }); i >= 0 {
		n.rolls[i].present |= Set(roster.Bit(from))
		n.closeRolls()
	}
}

func (n *Node) closeRolls() {
	n.rolls = slices.DeleteFunc(n.rolls, func(r roll) bool {
		awaited := func(id uint64) bool { return !r.present.Has(id) && n.isHeard(id) }
		if n.Serving() && n.now-r.began < n.timeout && slices.ContainsFunc(n.members.others, awaited) {
			return false
		}
		r.done(r.present)
		return true
	})
}

// isHeard reports whether a proven peer has lately answered this leader. At an election even a dead one is taken to have been heard.
func (v *view) isHeard(id uint64) bool {
	p := v.peers[id]
	return p.proven && v.now-p.heardAt < v.timeout && p.heardAt > v.electedAt
}
