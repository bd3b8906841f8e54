package state

import (
	"fmt"
	"slices"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// This is the state's part in the protocol at shardapi.Permit. The ordering group has a stripe skip each reported entry whose permit is below the floor.
//
// A recovery of the ordering group may lose floors, and the revisions of entries that have run. So every stripe is told of each floor,
// and answers no linearizable read until its own log has that. A claimant's entry is skipped if any group knows of a floor that
// found it without a revision, and otherwise it runs. A survivor's floor that was never committed counts too, since the
// next leader began with a higher one.

// floors are the latest that a group knows, oldest first. The list is never changed in place, so it may be shared.
type floors []shardapi.Floor

// A floor matters to a recovery only until the stripes have logged its skips, or a later one has the same places.
const mostFloors = 16

func (fs floors) latest() shardapi.Floor {
	if len(fs) == 0 {
		return shardapi.Floor{}
	}
	return fs[len(fs)-1]
}

func (fs floors) with(f shardapi.Floor) floors {
	if last := fs.latest(); len(fs) > 0 && last.Permit.Epoch == f.Permit.Epoch && slices.Equal(last.Places, f.Places) {
		fs = fs[:len(fs)-1]
	}
	return append(slices.Clip(fs[max(len(fs)+1-mostFloors, 0):]), f)
}

// ruledOut reports whether a stripe's entry is known never to have run. The places of a later epoch's floor are only a survivor's.
func (fs floors) ruledOut(stripe int, e shardapi.PermittedEntry) bool {
	return slices.ContainsFunc(fs, func(f shardapi.Floor) bool {
		return e.Permit.Epoch == f.Permit.Epoch && e.Permit.VoidAt(f.Permit) && stripe < len(f.Places) && !e.At.Within(f.Places[stripe])
	})
}

// toldFloor is the latest floor that a stripe was told of, and the number of that directive.
type toldFloor struct {
	permit shardapi.Permit
	number uint64
}

func (o *ordering) raiseFloor(body []byte) shardapi.Code {
	permit, err := shardapi.ParsePermit(body)
	if err != nil || o.ledgers == nil {
		return shardapi.Malformed
	}
	if !o.floors.latest().Permit.Before(permit) {
		return shardapi.OK
	}
	o.floors = o.floors.with(shardapi.Floor{Permit: permit, Places: o.places()})
	for i := range o.ledgers {
		if l := &o.ledgers[i]; !l.away(o.clock) && l.ordered.Index > 0 {
			o.tellFloor(l)
		}
	}
	return shardapi.OK
}

func (o *ordering) owesFloor(l *ledger) bool { return l.floor.permit != o.floors.latest().Permit }

func (o *ordering) tellFloor(l *ledger) {
	if f := o.floors.latest(); o.owesFloor(l) {
		l.issue(shardapi.Directive{Kind: shardapi.KeepFloor, Floor: new(f)})
		l.floor = toldFloor{f.Permit, l.issued}
	}
}

func (o *ordering) belowFloor(e shardapi.PermittedEntry) bool {
	return e.Permit.VoidAt(o.floors.latest().Permit)
}

// orderUnless is order, but has the stripe skip those of its reported entries that are void.
func (o *ordering) orderUnless(void func(shardapi.PermittedEntry) bool, l *ledger, r *shardapi.Report, through shardapi.Mark) {
	var skipThrough shardapi.Mark
	for _, e := range r.Entries {
		if e.At.Index <= l.ordered.Index || e.At.Index > through.Index || !void(e) {
			continue
		}
		if e.Before != skipThrough {
			l.skip(skipThrough)
			o.order(l, e.Before)
		}
		skipThrough = e.At
	}
	l.skip(skipThrough)
	o.order(l, through)
}

// A skip is what a SkipEntries dropped. It outlasts the directive, for a survivor that was behind.
type skip struct {
	number         uint64 // the directive's
	after, through shardapi.Mark
}

// A ledger keeps so many skips.
const mostSkips = 1024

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
