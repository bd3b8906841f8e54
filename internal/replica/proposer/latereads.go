package proposer

import (
	"slices"
	"time"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// This is the leaders' side of the protocol at shardapi.HoldersLate.

// ReadUnlessLate is ReadAfterWrites for one call. But if the read waits only for holders of permits that are overdue,
// it calls late instead of done. Barring the writes below that permit in all groups then settles what the read would have.
func (p *Proposer) ReadUnlessLate(n *consensus.Node, now time.Duration, done func(ok bool), late func(shardapi.Permit)) {
	if p.serving && p.permits != nil {
		p.readAfterReleases(n, 1, now, done, late)
	} else {
		p.ReadAfterWrites(n, 1, now, done)
	}
}

// raiseBar reports false if this is an ordering group's leader, and did not issue that permit. Whoever did may have been deposed by then.
func (p *Proposer) raiseBar(bar shardapi.Permit) bool {
	if p.permits != nil && (bar.Epoch != p.floor.Epoch || bar.Term != p.term) {
		return false
	}
	if p.barred.Before(bar) {
		p.barred = bar
	}
	return true
}

// tellOfLateHolders ends the reads that may stop waiting.
func (p *Proposer) tellOfLateHolders(now time.Duration) {
	k := p.permits
	next := time.Duration(0)
	k.reads = slices.DeleteFunc(k.reads, func(read heldRead) bool {
		if read.late == nil {
			return false
		}
		at, ok := p.allOverdueAt(read)
		if ok && now >= at {
			read.late(shardapi.Permit{Epoch: p.floor.Epoch, Term: p.term, Stamp: read.after + 1})
			return true
		}
		if ok && next == 0 {
			next = at
		}
		return false
	})
	if next != 0 && next != k.overdueTickAt {
		k.overdueTickAt = next
		k.TickIn(next - now)
	}
}

// allOverdueAt returns when all the holders that a read waits for will be overdue, if they stay silent.
// It reports false if one of them has acknowledged all its permits. That one is waiting for a client, whose writes a bar would starve.
func (p *Proposer) allOverdueAt(read heldRead) (at time.Duration, ok bool) {
	for _, r := range p.permits.holders {
		switch h := &r.holding; {
		case h.released > read.after:
		case len(h.unheard) == 0:
			return 0, false
		default:
			at = max(at, time.Duration(h.unheard[0])+p.briskSlack(r))
		}
	}
	return at, true
}
