package simulation

import (
	"io"
	"time"

	"example.com/keyspace.git/internal/replica/wal"
)

// RunGaps is Run, with a quorum that keeps needing followers that were away. Their gaps fill slowly, so that other faults meet them.
// With no LeapBytes, a follower leaps however little it has missed.
func RunGaps(seed uint64, trace io.Writer) (Result, error) {
	w := newWorld(seed, trace)
	w.fillsTake, w.inflightBytes = pick(w, 100*time.Millisecond, time.Second, 3*time.Second), pick(w, uint64(4<<10), 1<<20)
	w.network.ordersInCalm = w.inflightBytes < 1<<20 // with so small a window, resends after reordering can keep a follower behind the load for good
	w.after(500*time.Millisecond, func() { w.swapAbsentees(nil) })
	return play(seed, []*world{w}, w.playActs)
}

// swapAbsentees cuts a minority off just as the last one returns, again and again.
func (w *world) swapAbsentees(mends []func()) {
	for _, mend := range mends {
		mend()
	}
	if mends = nil; w.calm {
		return
	}
	inUse := w.inUse()
	for _, i := range w.rand.Perm(len(inUse))[:min(w.minority(), len(inUse))] {
		for _, id := range firstIDs(len(w.machines)) {
			mends = append(mends, w.network.sever(route{inUse[i].id, id}, false), w.network.sever(route{id, inUse[i].id}, false))
		}
	}
	w.after(w.between(400*time.Millisecond, 1200*time.Millisecond), func() { w.swapAbsentees(mends) })
}

// fillDelay returns how long a snapshot or a piece of a gap waits to be sent.
func (w *world) fillDelay() time.Duration {
	if w.fillsTake == 0 || w.calm {
		return 0
	}
	return w.between(w.fillsTake/4, w.fillsTake)
}

// noteGap counts what a write has done about a gap.
func (p *process) noteGap(before wal.Gap, copied uint64) {
	switch now := p.log.Gap(); {
	case now == before:
	case before.After == 0:
		if p.note("leap", "replica", p.id); now.Roster != "" {
			p.note("leap over a change", "replica", p.id)
		}
	case now.Through > before.Through:
		p.note("gap widened", "replica", p.id)
	case copied != p.log.Standing().Copied:
		p.note("gap filled by a snapshot", "replica", p.id)
	default:
		p.note("gap filled by entries", "replica", p.id)
	}
	p.checkHolders()
}

// checkHolders catches gaps that leave no quorum with the whole state, whether or not a disk then fails.
func (p *process) checkHolders() {
	gap, voters := p.log.Gap(), p.node.Status().Voters
	if gap.After == 0 || !p.log.Standing().Proven {
		return
	}
	lacking := 0
	for _, m := range p.machines {
		if peer := m.process; peer != nil && !m.amnesiac && peer.node.Status().Roster == p.node.Status().Roster && peer.node.History == p.node.History {
			if theirs := peer.log.Gap(); theirs.After != 0 && theirs.After < gap.Through {
				lacking++
			}
		}
	}
	if len(voters)-lacking <= len(voters)/2 {
		violated("%d of %d replicas have a gap before entry %d", lacking, len(voters), gap.Through)
	}
}
