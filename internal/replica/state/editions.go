package state

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/keyspace.git/internal/replica/state/mvcc"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// This is the ordering group's side of the protocol at shardapi.Edition. mirror.go has the stripes'.

const (
	// A mirror counts as level for this long after its note.
	levelFor = 500 * time.Millisecond
	// mostStripes only keeps a wrong plan from taking all memory.
	mostStripes = 1 << 16
	// A shard that has become an ordering group drops so many of its keys with each entry.
	droppedPerEntry = 2048
)

// editions is what a snapshot holds of them.
type editions struct {
	serving    uint64
	planned    shardapi.Edition
	notes      []heardNote // by stripe of planned
	touched    touchedLeases
	switchedAt int64 // shardapi.Editions.SwitchedAt

	// The last edition's ledgers stay, so that each of its replicas can hear that it has retired.
	retired        uint64
	retiredLedgers []ledger
}

type heardNote struct {
	shardapi.MirrorNote
	at time.Duration
}

func (e editions) clone() editions {
	e.notes, e.retiredLedgers = slices.Clone(e.notes), slices.Clone(e.retiredLedgers)
	return e
}

func (o *ordering) edition() shardapi.Edition {
	return shardapi.Edition{Number: o.serving, Stripes: len(o.ledgers)}
}

// serve makes the store the ordering group of an edition.
func (o *ordering) serve(edition uint64, ledgers []ledger) {
	o.serving, o.ledgers, o.leases.began, o.standing = edition, ledgers, o.announceLease, orders
	if edition > 0 { // a router may take it for the shard without stripes that it was
		o.standing = retired
	}
}

func (o *ordering) planEdition(body []byte) shardapi.Code {
	r := codec.NewReader(body)
	e := shardapi.ReadEdition(&r)
	switch {
	case r.Err() != nil || o.ofStripe || e.Stripes < 0 || e.Stripes > mostStripes:
		return shardapi.Malformed
	case e == o.planned:
	case e.Number <= o.serving || e.Number < o.planned.Number || e.Number == o.planned.Number && e.Stripes > 0 || o.switchedAt != 0:
		return shardapi.Superseded
	default:
		o.planned, o.notes, o.touched = e, make([]heardNote, e.Stripes), touchedLeases{}
	}
	return shardapi.OK
}

func (o *ordering) noteMirror(body []byte) shardapi.Code {
	r := codec.NewReader(body)
	switch n := shardapi.ReadMirrorNote(&r); {
	case r.Err() != nil || n.Needs > maxStartRevision:
		return shardapi.Malformed
	case n.Edition != o.planned || n.Stripe < 0 || n.Stripe >= len(o.notes):
		return shardapi.Superseded
	case n.Needs == 0:
		if o.notes[n.Stripe] = (heardNote{n, o.clock}); o.whyNotSwitch() == "" {
			o.switchEdition()
		}
	case n.Needs > o.revision && !o.guard.frozen():
		o.revision = n.Needs - 1
		o.advance()
	}
	return shardapi.OK
}

func (o *ordering) whyNotSwitch() string {
	var behind, short int
	for _, n := range o.notes {
		if n.Through == 0 || n.Through < o.compacted || o.clock-n.at > levelFor {
			behind++
		} else if n.Kept > o.kept {
			short++
		}
	}
	switch {
	case o.guard.Loading || len(o.guard.Fences) > 0:
		return "an import, an export or a split has closed some of its keys"
	case len(o.guard.Advisories.Alarms()) > 0:
		return "it has an alarm, which `etcdctl alarm disarm` lifts"
	case behind > 0:
		return fmt.Sprintf("%d of its %d new stripes are still copying", behind, len(o.notes))
	case short > 0:
		return fmt.Sprintf("%d of its %d new stripes lack its oldest history, which the next compactions drop", short, len(o.notes))
	case slices.ContainsFunc(o.ledgers, func(l ledger) bool { return l.away(o.clock) || len(l.owedEnds) > 0 }):
		return "one of its present stripes does not report"
	}
	return ""
}

func (o *ordering) switchEdition() {
	o.retired, o.retiredLedgers = o.serving, nil
	for _, old := range o.ledgers {
		l := ledger{epoch: old.epoch, ordered: old.ordered, issued: old.issued, queue: old.queue}
		l.issueChange(shardapi.Directive{Kind: shardapi.Retire, Revision: o.revision, Compacted: o.compacted})
		o.retiredLedgers = append(o.retiredLedgers, l)
	}
	ledgers, leases := make([]ledger, len(o.notes)), o.firstLeases()
	for i := range ledgers {
		l := &ledgers[i]
		for _, d := range leases {
			l.issue(d)
		}
		for _, id := range slices.Sorted(maps.Keys(o.leases.seals)) {
			l.issueSeal(id, o.leases.seals[id])
		}
		o.leases.tellDoubts(l)
		l.epoch, l.last, l.heardAt, l.keepsPast, l.dated = o.notes[i].Epoch, o.revision, o.clock, true, true
	}
	o.serve(o.planned.Number, ledgers)
	if o.notes, o.touched, o.switchedAt = nil, (touchedLeases{}), o.revision; len(o.floors) > 0 { // their places are in the old stripes' logs
		o.floors = floors{{Permit: o.floors.latest().Permit, Places: o.places()}}
	}
}

// noteOpened follows each report, since a stripe's first says that it has opened.
func (o *ordering) noteOpened() {
	if o.switchedAt != 0 && !slices.ContainsFunc(o.ledgers, func(l ledger) bool { return l.ordered.Index == 0 }) {
		o.switchedAt = 0
	}
}

// feedsMirrors reports whether mirrors have yet to read the last changes that the group made to keys of its own. It must not compact those.
func (o *ordering) feedsMirrors() bool { return o.switchedAt != 0 && o.retiredLedgers == nil }

// takeUpEdition is for a report from a later edition, which proves that a recovery has lost the switch. Its stripes must all rejoin.
func (o *ordering) takeUpEdition(e shardapi.Edition) {
	if e.Number > o.serving && e.Stripes > 0 && e.Stripes <= mostStripes && !o.ofStripe {
		o.editions, o.floors = editions{}, nil
		o.serve(e.Number, slices.Repeat([]ledger{{orphaned: true, dated: true}}, e.Stripes))
	}
}

// ledgerOf returns nil for a stripe that the group does not know.
func (o *ordering) ledgerOf(r *shardapi.Report) *ledger {
	var ledgers []ledger
	switch r.Edition.Number {
	case o.serving:
		ledgers = o.ledgers
	case o.retired:
		ledgers = o.retiredLedgers
	}
	if r.Stripe < 0 || r.Stripe >= len(ledgers) {
		return nil
	}
	return &ledgers[r.Stripe]
}

// dropOwnKeys deletes some of the keys that the group had before it had stripes, and reports whether more are to go.
func (o *ordering) dropOwnKeys() (more bool) {
	if o.ledgers == nil || o.db.Keys == 0 || o.switchedAt != 0 {
		return false
	}
	var reader mvcc.Reader
	var first shardapi.KeyRange
	seen := 0
	reader.Reset(o.db)
	reader.Scan(shardapi.KeyRange{}, mvcc.At(o.revision), func(v *mvcc.Version) bool {
		if seen++; seen > droppedPerEntry {
			first.End = slices.Clone(v.Key())
		}
		return first.End == nil
	})
	o.db.DeleteRange(first, o.revision+1)
	o.advance()
	return o.db.Keys > 0
}

func (x *execution) appendEditions() shardapi.Code {
	o := &x.store.ordering
	e := shardapi.Editions{Serving: o.edition(), Planned: o.planned, SwitchedAt: o.switchedAt, Revision: x.revision, Compacted: x.compacted, Kept: x.kept, Version: x.version}
	if len(o.notes) > 0 {
		e.Waiting = o.whyNotSwitch()
	}
	x.out = e.Append(x.out)
	return shardapi.OK
}

func (e *editions) write(out *blockWriter) {
	if e.serving == 0 && e.planned.Number == 0 {
		return
	}
	out.record(editionsRecord, int64(e.serving), e.switchedAt, int64(e.retired))
	out.block = codec.AppendBool(e.planned.Append(out.block), e.touched.tooMany)
	for _, id := range e.touched.ids {
		out.record(touchedLeaseRecord, id)
	}
	for _, n := range e.notes {
		out.record(mirrorNoteRecord, int64(n.at))
		out.block = n.Append(out.block)
	}
	for _, l := range e.retiredLedgers {
		out.record(retiredLedgerRecord, int64(l.epoch), l.last, int64(l.issued))
		for i := range l.queue {
			out.record(retiredDirectiveRecord)
			out.block = l.queue[i].Append(out.block)
		}
	}
}

func (e *editions) readRecord(kind byte, r *codec.Reader) bool {
	switch n := len(e.retiredLedgers); {
	case kind == editionsRecord:
		*e = editions{serving: r.Uint(), switchedAt: r.Int(), retired: r.Uint(), planned: shardapi.ReadEdition(r), touched: touchedLeases{tooMany: r.Bool()}}
	case kind == touchedLeaseRecord:
		e.touched.ids = append(e.touched.ids, r.Int())
	case kind == mirrorNoteRecord:
		e.notes = append(e.notes, heardNote{at: time.Duration(r.Int()), MirrorNote: shardapi.ReadMirrorNote(r)})
	case kind == retiredLedgerRecord:
		e.retiredLedgers = append(e.retiredLedgers, ledger{epoch: r.Uint(), last: r.Int(), issued: r.Uint()})
	case kind == retiredDirectiveRecord && n > 0:
		d, ok := shardapi.ReadDirective(r)
		e.retiredLedgers[n-1].queue = append(e.retiredLedgers[n-1].queue, d)
		return ok
	default:
		return false
	}
	return true
}
