package state

import (
	"math"
	"slices"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// A directive's number says nothing by itself. A deposed leader's log has other directives with the numbers that its successor
// gives out, and a stripe that rejoins is numbered on from its survivor. So a ledger and its stripe both list their
// eras (shardapi.Era), and numbers are compared only within an era that both have, as Raft compares indexes within a term.

// A ledger and a stripe keep so many eras. One that is further behind is given all that is remembered and that it has not followed.
const mostEras = 1024

// SetTerm gives the Raft term of the entries that are applied next.
func (s *Store) SetTerm(term uint64) { s.ordering.term = term }

// announceTerm comes before all else that an ordering group does in a term. An orphan's era begins when it rejoins.
func (o *ordering) announceTerm() {
	if o.announced != nil && o.announced.Epoch == o.epoch && o.announced.Term == o.term {
		return
	}
	o.announced = &shardapi.Era{Epoch: o.epoch, Term: o.term}
	for i := range o.ledgers {
		if l := &o.ledgers[i]; o.lacksEra(l) {
			o.beginEra(l)
		}
	}
}

func (o *ordering) lacksEra(l *ledger) bool {
	g := lastEra(l.eras)
	return l.dated && !l.orphaned && l.ordered.Index > 0 && (g.Epoch != o.epoch || g.Term != o.term)
}

func (o *ordering) beginEra(l *ledger) {
	g := shardapi.Era{Epoch: o.epoch, Term: o.term, StripeEpoch: l.epoch, After: l.issued, Revision: o.revision}
	l.eras = appendEra(l.eras, g)
	l.issue(shardapi.Directive{Kind: shardapi.BeginEra, Era: &g})
}

func appendEra(eras []shardapi.Era, g shardapi.Era) []shardapi.Era {
	return append(eras[max(len(eras)+1-mostEras, 0):], g)
}

// lastEra returns the zero Era for the directives before the first.
func lastEra(eras []shardapi.Era) shardapi.Era {
	if len(eras) == 0 {
		return shardapi.Era{}
	}
	return eras[len(eras)-1]
}

func (st *stripe) enterEra(g shardapi.Era) {
	own := &st.lineage
	if len(own.Eras) == 0 {
		own.Deleted, own.Ended = st.revision, st.revision
	}
	own.Eras = appendEra(own.Eras, g)
}

func (st *stripe) noteChange(d *shardapi.Directive) {
	if last := lastChange(&st.lineage, d); len(st.lineage.Eras) > 0 {
		*last = max(*last, d.Origin().Revision)
	}
}

func lastChange(l *shardapi.Lineage, like *shardapi.Directive) *int64 {
	if like.Kind == shardapi.DeleteKeys {
		return &l.Deleted
	}
	return &l.Ended
}

// hasFollowed reports whether a claimant has made a change, under any number.
func hasFollowed(c *shardapi.Claim, change *shardapi.Directive) bool {
	if len(c.Lineage.Eras) == 0 {
		return change.Origin().Revision <= c.Revision
	}
	return change.Origin().Revision <= *lastChange(&c.Lineage, change)
}

// shared returns the number of the last directive that both the ledger and its claimant have.
func (l *ledger) shared() uint64 {
	ours, theirs := l.eras, l.claimed.Claim.Lineage.Eras
	number := min(l.issued, l.claimed.Done)
	for len(ours)+len(theirs) > 0 {
		switch a, b := lastEra(ours), lastEra(theirs); {
		case len(theirs) == 0 || len(ours) > 0 && a.Compare(b) > 0:
			number, ours = min(number, a.After), ours[:len(ours)-1]
		case len(ours) == 0 || a.Compare(b) < 0:
			number, theirs = min(number, b.After), theirs[:len(theirs)-1]
		default:
			return number
		}
	}
	return number
}

// behind reports whether the claimant's last directive was issued after the ledger's.
func (l *ledger) behind() bool {
	order := lastEra(l.claimed.Claim.Lineage.Eras).Compare(lastEra(l.eras))
	return order > 0 || order == 0 && l.claimed.Done > l.issued
}

// overtaken reports whether the claimant has followed directives that the ledger has lost. With no era, only its own term can show a later epoch.
func (l *ledger) overtaken() bool {
	return l.orphaned && (l.behind() || len(l.eras) == 0 && l.claimed.Ran.Term > l.ordered.Term)
}

// strayed reports whether the claimant has followed directives that an earlier recovery left behind.
func (l *ledger) strayed() bool { return !l.behind() && l.claimed.Done > l.shared() }

// A fork is where a later leader of the ordering group took over from its survivor. What the survivor did after that was never committed.
type fork struct {
	revision int64          // math.MaxInt64 if no stripe has heard of such a leader
	ends     map[int64]bool // the leases that the survivor may have ended since
}

// dropDeadEnd takes out of the ledgers what never committed, and what they owe a stripe that has since been told.
func dropDeadEnd(claimants []*ledger) fork {
	f := fork{revision: math.MaxInt64, ends: map[int64]bool{}}
	for _, l := range claimants {
		last, theirs := lastEra(l.eras), l.claimed.Claim.Lineage.Eras
		last.StripeEpoch = math.MaxUint64
		if i := slices.IndexFunc(theirs, func(g shardapi.Era) bool { return g.Compare(last) > 0 }); i >= 0 && l.orphaned {
			f.revision = min(f.revision, theirs[i].Revision)
		}
	}
	for _, l := range claimants {
		forked := f.revision != math.MaxInt64
		// What a stripe is owed comes before its next entries. One that is behind has its leases reset in any case.
		paid := l.overtaken() && !l.claimed.Undated && !l.claimed.Ran.Within(l.ordered)
		for _, id := range l.owedEnds {
			f.ends[id] = forked
		}
		if paid || forked && !l.overtaken() {
			l.owedEnds = nil
		}
		if paid {
			l.owedLeases = nil
		}
		if forked {
			l.rewind(f)
		}
	}
	return f
}

// rewind drops the directives from the first that took a revision after the fork. No stripe has logged them, so they are all in the queue.
func (l *ledger) rewind(f fork) {
	l.last = min(l.last, f.revision)
	ordered, shared := l.claimed.Ran, l.shared()
	for i, d := range l.queue {
		runs := d.Kind == shardapi.RunEntries
		if d.Number > shared && (d.Revision > f.revision || runs && d.Revision == f.revision && d.Through.Slots > ordered.Slots) {
			for _, dead := range l.queue[i:] {
				if dead.Kind == shardapi.EndLease {
					f.ends[dead.Leases[0].ID] = true
				}
			}
			if l.ordered = d.Through; runs {
				l.ordered = ordered
			}
			l.queue, l.issued = l.queue[:i:i], d.Number-1
			l.skips = slices.DeleteFunc(slices.Clone(l.skips), func(k skip) bool { return k.number > l.issued })
			return
		}
		if d.Through.Index > ordered.Index {
			ordered = d.Through
		}
	}
}
