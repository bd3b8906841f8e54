package state

import (
	"math"
	"slices"

	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// A write's revision reaches its stripe's log only with a later entry, so a replica that dies holds its last writes without theirs.
// In case it is later the only survivor, the ledger keeps a trail: the directives that have left the queue, and that some replica lacks.
// Such a replica holds no entry from long after the last directive that it logged. So a trail that is full keeps its oldest.
const (
	keepsTrails    version.Number = 10
	mostTrailBytes                = 64 << 10 // a few thousand of a stripe's commits
)

// extendTrail comes before dropLogged.
func (l *ledger) extendTrail(r *shardapi.Report) {
	if l.trail.forget(r.Everywhere, 0); l.trail.first() <= r.Everywhere {
		l.trail = nil
	}
	for i := 0; i < len(l.queue) && l.queue[i].Number <= r.Logged && len(l.trail)+sizeOfDirectives(l.queue[i]) <= mostTrailBytes; i++ {
		if l.queue[i].Number > r.Everywhere {
			l.trail = l.queue[i].Append(l.trail)
		}
	}
}

// following returns the directives after a number, as far as the trail and the queue have them all.
func (l *ledger) following(number uint64) (next []shardapi.Directive) {
	add := func(d shardapi.Directive) {
		if d.Number == number+1 {
			next, number = append(next, d), d.Number
		}
	}
	l.trail.each(math.MaxUint64, add)
	for _, d := range l.queue {
		add(d)
	}
	return next
}

// provenBy returns a revision through which a recovered ordering group's log was committed. Stripes follow only
// committed directives, so one that a claimant shares with its ledger vouches for all that the log had issued before, to any stripe.
func (o *ordering) provenBy(claimants []*ledger) (revision int64) {
	for _, l := range claimants {
		switch shared := l.shared(); {
		case o.version < keepsTrails || len(l.eras) == 0 || len(l.claimed.Claim.Lineage.Eras) == 0:
		case shared == l.claimed.Done:
			revision = max(revision, min(l.last, l.claimed.Claim.Revision))
		case shared == l.issued:
			revision = max(revision, l.last)
		}
	}
	return revision
}

// issuedBefore returns the directives through the last that runs entries from before a revision.
func issuedBefore(directives []shardapi.Directive, revision int64) []shardapi.Directive {
	for i, d := range slices.Backward(directives) {
		if d.Kind == shardapi.RunEntries && d.Revision < revision {
			return directives[:i+1]
		}
	}
	return nil
}
