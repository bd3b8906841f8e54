package state

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// A linearizable read of one key must settle the timed-out writes of every stripe, since a client may use its revision to read
// the rest. So that it need not wait for a stripe that is away, a router has that stripe excluded: no write that the stripe
// has taken by the end of its exclusion, and that has no revision yet, ever gets one.
//
// The exclusion ends with the stripe's next report. The stripe then does what it would for a linearizable read, so that every write
// whose client has given up is in its log or never will be, and reports that. The ordering group has it skip those entries.
//
// A recovered ordering group must know whether an exclusion that it finds in its log is still in force. So a read relies on one
// only after a second command, which proves that the first was committed. And no entry runs that precedes the skip in the stripe's
// log, so a stripe that has not followed the skip holds nothing that has run since.
//
// The ordering group's survivor may have missed the exclusion. So the other stripes are its witnesses, and none answers a
// linearizable read before its own log has the exclusions that it has heard of.
//
// A stripe that reports is not excluded. The ordering group asks it to settle on the router's behalf, and skips nothing.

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

func (t tickets) awaited() int64 {
	if t.asked > t.answered {
		return t.asked
	}
	return 0
}

// A skip is what a SkipEntries dropped. It outlasts the directive, for a survivor that was behind.
type skip struct {
	number         uint64 // the directive's
	after, through shardapi.Mark
}

// A ledger keeps so many skips, and a stripe so many absences. Each takes an exclusion, and so at least awayAfter.
const mostSkips = 1024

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
	st.absences, st.Witnessed = st.absences[max(len(st.absences)-mostSkips, 0):], d.Number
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

// orderOrSkip decides what becomes of the entries that a stripe reports.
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

func (l *ledger) skip(through shardapi.Mark) {
	if through.Index > l.ordered.Index {
		l.issue(shardapi.Directive{Kind: shardapi.SkipEntries, Through: through})
		l.skips = append(l.skips, skip{number: l.issued, after: l.ordered, through: through})
		l.skips, l.ordered = l.skips[max(len(l.skips)-mostSkips, 0):], through
	}
}

// skipHeld drops entries unrun. Their routers send the writes again if their clients still wait.
func (st *stripe) skipHeld(d *shardapi.Directive, answerer Answerer) error {
	return st.takeHeld(d, func(e heldEntry) error {
		answer, finish := answerer(e.mark.Index)
		defer finish()
		if answer == nil {
			return nil
		}
		entry := new(DecodedEntry)
		if err := entry.Decode(e.entry); err != nil {
			return fmt.Errorf("skipping entry %d: %w", e.mark.Index, err)
		}
		for i := range entry.commands {
			answer(i, shardapi.Reply{Code: shardapi.Resend})
		}
		return nil
	})
}
