package catalog

import (
	"math/rand/v2"
	"slices"
)

// A machine's own proof, or an operator's word, can be wrong: the machine may have gone back to a snapshot with its memory.
// So any later revision can show a disk to be old. Each start draws a token, which the next revision seats and no earlier copy has.
// And each revision says which one the voters' disks had reached.

// start draws a token. A proven disk keeps its vote until that is seated, as one does that is vouched for.
func (d *Disk) start(proven bool, dice *rand.Rand) {
	seats := d.Committed.Voters
	seated := slices.ContainsFunc(seats, func(seat Voter) bool { return d.standing(seat) == Seated })
	if !proven || seated && d.Committed.Revision > 0 && len(seats) > 1 {
		d.redraw(d.formerTokens(), proven, dice)
	}
}

func (d *Disk) redraw(former []uint64, vouched bool, dice *rand.Rand) {
	d.Former, d.Token, d.Vouched = former, dice.Uint64()|1, vouched
	d.Writes++
}

// formerTokens returns those that have a seat, and the last few, which may have been given one unbeknown to this disk.
func (d *Disk) formerTokens() (kept []uint64) {
	const few = 8
	all, seats := slices.Concat(d.Former, []uint64{d.Token}), d.Committed.Voters
	if d.Accepted != nil {
		seats = slices.Concat(seats, d.Accepted.State.Voters)
	}
	for i, token := range all {
		if token != 0 && (i+few >= len(all) || slices.ContainsFunc(seats, func(v Voter) bool { return v.Token == token })) {
			kept = append(kept, token)
		}
	}
	return kept
}

// wentBack reports whether a later state knows this disk to have held more than it does.
func (d *Disk) wentBack(later *State) bool {
	return slices.ContainsFunc(slices.Concat(d.Former, []uint64{d.Token}), func(token uint64) bool { return later.Reached[token] > d.Committed.Revision })
}

// reached returns what a leader knows for State.Reached.
func (n *Node) reached(voters []Voter) map[uint64]uint64 {
	reached := map[uint64]uint64{}
	for _, v := range voters {
		reached[v.Token] = n.State().Reached[v.Token]
		if p := n.campaign.peers[v.Machine]; p != nil && p.token == v.Token {
			reached[v.Token] = max(reached[v.Token], p.revision)
		}
	}
	return reached
}
