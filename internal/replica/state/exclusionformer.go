package state

import (
	"cmp"
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// Only the logs of earlier releases have exclusions, and this file replays them. Floors (floor.go) do their job now.
//
// A router had a stripe excluded that a read could not reach, with two commands, and the other stripes were told as witnesses.
// The stripe later reported that it had settled, and was made to skip all entries up to the one that logged that skip.
// A stripe that still reported was only asked to settle, with a ticket.

// An exclusion is a ledger's part in this.
type exclusion struct {
	excluded   bool
	relied     bool          // a read may have been answered, and the skip is yet to be issued
	returnedAt time.Duration // unless 0, when the last exclusion ended, which the stripe has yet to settle
	ending     uint64        // unless 0, the number of the skip, which the stripe has yet to log
	witnessed  bool          // the other stripes have been told since it was last excluded, and since the last recovery
}

// tickets number the requests that a stripe settle. They are never below the revision, so a recovery does not issue one again.
type tickets struct{ asked, answered int64 }

func (o *ordering) exclude(body []byte) (code shardapi.Code, ticket int64) {
	e, err := shardapi.ParseExclusion(body)
	if err != nil || e.Stripe < 0 || e.Stripe >= len(o.ledgers) {
		return shardapi.Malformed, 0
	}
	switch l := &o.ledgers[e.Stripe]; {
	case o.hasOrphans() && !e.Unwitnessed: // entries that have no revision here may have had one, and no stripe serves yet
		return shardapi.StripeReports, e.Ticket
	case e.Ticket != 0 && e.Ticket <= l.answered:
		return shardapi.OK, 0
	case o.clock-l.heardAt <= awayAfter:
		if e.Ticket == 0 || e.Ticket > l.asked {
			l.asked = max(l.asked+1, o.revision)
			return shardapi.StripeReports, l.asked
		}
		return shardapi.StripeReports, e.Ticket
	case l.relied || l.excluded && e.Begun:
		l.excluded, l.relied = true, true
		o.callWitnesses(e)
		return shardapi.OK, 0
	default:
		l.excluded = true
		o.callWitnesses(e)
		return shardapi.StripeAway, 0
	}
}

func (o *ordering) callWitnesses(e shardapi.Exclusion) {
	l := &o.ledgers[e.Stripe]
	if l.witnessed || e.Unwitnessed {
		return
	}
	l.witnessed = true
	d := shardapi.Directive{Kind: shardapi.Witness, Absence: &shardapi.Absence{Stripe: e.Stripe, Epoch: l.epoch, Ordered: l.ordered}}
	for i := range o.ledgers {
		if i != e.Stripe {
			o.ledgers[i].issue(d)
		}
	}
}

func (st *stripe) witness(d *shardapi.Directive) {
	st.absences = append(st.absences, *d.Absence)
	st.absences = st.absences[max(len(st.absences)-mostSkips, 0):]
}

// missedSkip returns the entries of a claimant that an exclusion has ruled out, if others have witnessed one whose skip it has not followed.
// Entries of a later epoch are not among them, since those may have run.
func missedSkip(r *shardapi.Report, absences []shardapi.Absence) (missed skip, found bool) {
	for _, a := range absences {
		if a.Stripe != r.Stripe || !r.Ran.Within(a.Ordered) || found && missed.after.Within(a.Ordered) {
			continue
		}
		if i := slices.IndexFunc(r.Claim.Epochs, func(e shardapi.EpochEnd) bool { return e.Epoch == a.Epoch }); i >= 0 {
			missed, found = skip{after: a.Ordered, through: r.Claim.Epochs[i].Last}, true
		}
	}
	return missed, found
}

// endExclusions takes a stripe's first report with permits. An earlier build's entries have none, and reads may have settled them.
func (l *ledger) endExclusions(r *shardapi.Report) {
	if l.exclusion != (exclusion{}) || !l.permitted && l.ordered.Index > 0 {
		l.skip(r.Held)
	}
	l.exclusion, l.tickets, l.permitted = exclusion{}, tickets{}, true
}

// orderOrSkip decides what becomes of the entries in an earlier build's report.
func (o *ordering) orderOrSkip(l *ledger, r shardapi.Report) {
	switch {
	case l.excluded:
		l.exclusion = exclusion{relied: l.relied, returnedAt: o.clock}
	case l.returnedAt != 0:
		if l.returnedAt == r.Settled && r.Held.Index > l.ordered.Index {
			l.skip(r.Held)
			l.exclusion = exclusion{ending: l.issued}
		}
	case r.Logged >= l.ending:
		if l.ending != 0 {
			l.ending = 0
			l.skip(cmp.Or(r.BeforeSkip, r.Held))
		}
		o.order(l, r.Held)
		l.answered = max(l.answered, min(r.Answered, l.asked))
	}
}

// outlasting returns what is left of a ledger's exclusion when its claimant rejoins.
func (l *ledger) outlasting() exclusion {
	r, e := l.claimed, l.exclusion
	if e.ending, e.witnessed = 0, false; !l.orphaned && !l.behind() || e.relied && r.Ran.Within(l.ordered) {
		return e
	}
	return exclusion{} // what has no revision here may have had one
}
