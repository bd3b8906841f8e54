package state

import (
	"fmt"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A linearizable read of one key must settle the timed-out writes of every stripe, since a client may use its revision to read
// the rest. So that it need not wait for a stripe that is away, a router has that stripe excluded: no write that the stripe
// has taken by the end of its exclusion, and that has no revision yet, ever gets one.
//
// The exclusion ends with the stripe's next report. The stripe then does what it would for a linearizable read, so that every write
// whose client has given up is in its log or never will be, and reports that. The ordering group has it skip those entries.

// An exclusion is a ledger's part in this.
type exclusion struct {
	excluded   bool
	returnedAt time.Duration // unless 0, when the last exclusion ended, which the stripe has yet to settle
}

// A skip is what a SkipEntries dropped. It outlasts the directive, for a survivor that was behind.
type skip struct {
	number         uint64 // the directive's
	after, through shardapi.Mark
}

// A ledger keeps so many skips. Each takes an exclusion, and so at least awayAfter.
const mostSkips = 1024

func (s *Store) exclude(body []byte) shardapi.Code {
	r := codec.NewReader(body)
	number := r.Int()
	switch {
	case r.Err() != nil || number < 0 || number >= int64(len(s.ledgers)):
		return shardapi.Malformed
	case s.clock-s.ledgers[number].heardAt <= awayAfter:
		return shardapi.StripeReports
	}
	s.ledgers[number].excluded = true
	return shardapi.OK
}

// orderOrSkip decides what becomes of the entries that a stripe reports.
func (s *Store) orderOrSkip(l *ledger, r shardapi.Report) {
	switch {
	case l.excluded:
		l.exclusion = exclusion{returnedAt: s.clock}
	case l.returnedAt == 0:
		s.order(l, r.Held)
	case l.returnedAt == r.Settled:
		l.returnedAt = 0
		l.skip(r.Held)
	}
}

func (l *ledger) skip(through shardapi.Mark) {
	if through.Index > l.ordered.Index {
		l.issue(shardapi.Directive{Kind: shardapi.SkipEntries, Through: through})
		l.skips = append(l.skips, skip{number: l.issued, after: l.ordered, through: through})
		l.skips, l.ordered = l.skips[max(len(l.skips)-mostSkips, 0):], through
	}
}

// skipHeld drops entries unrun. Their routers send the writes again if their clients still wait.
func (s *Store) skipHeld(d *shardapi.Directive, answerer Answerer) error {
	return s.stripe.takeHeld(d, func(e heldEntry) error {
		answer, finish := answerer(e.mark.Index)
		defer finish()
		if answer == nil {
			return nil
		}
		entry := &s.writer.decoded
		if err := entry.Decode(e.entry); err != nil {
			return fmt.Errorf("skipping entry %d: %w", e.mark.Index, err)
		}
		for i := range entry.commands {
			answer(i, shardapi.Reply{Code: shardapi.Resend})
		}
		return nil
	})
}
