package state

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// The records of a striped shard's snapshots.
const (
	stripeRecord    byte = iota + 40
	heldEntryRecord      // of the stripe
	ledgerRecord
	directiveRecord        // of the last ledger, or else of the stripe
	owedEndRecord          // of the last ledger
	owedLeaseRecord        // of the last ledger
	claimRecord            // of the last ledger; since format 4
	exclusionRecord        // likewise
	pastRecord             // likewise
	skipRecord             // likewise
	deletesRecord          // of the stripe; since format 4
	absenceRecord          // likewise
	epochEndRecord         // likewise
	forgottenRecord        // likewise
	datedRecord            // of the last ledger; since format 4
	witnessedRecord        // likewise
	datedLeaseRecord       // in place of a leaseRecord; since format 4
	lineageRecord          // of the stripe; since format 4
	eraRecord              // of the last ledger; since format 4
	permitRecord           // of the stripe; since format 5
	floorRecord            // of the stripe, or else of the ordering group; likewise
	toldFloorRecord        // of the last ledger; likewise
	mirroringRecord        // of a stripe, unless it serves in edition 0; since format 5
	copiedLeaseRecord      // of a stripe; likewise
	editionsRecord         // of the shard's own group; likewise
	mirrorNoteRecord       // likewise
	touchedLeaseRecord     // likewise
	retiredLedgerRecord    // likewise
	retiredDirectiveRecord // of the last of those; likewise
	leaseSweepRecord       // of a stripe; likewise
	trailRecord            // of the last ledger; since keepsTrails
	rankingRecord          // of a stripe; since CopiesRanks
)

func isStripingRecord(kind byte) bool {
	return stripeRecord <= kind && kind <= rankingRecord && kind != datedLeaseRecord
}

// striping is a snapshot's copy of what a stripe or an ordering group has beyond any other store.
type striping struct {
	stripe   *stripeRecords
	ledgers  []ledger
	floors   floors
	editions editions
	standing standing
}

func (s *Store) copyStriping() striping {
	p := striping{ledgers: cloneLedgers(s.ordering.ledgers), floors: s.ordering.floors, editions: s.ordering.clone(), standing: s.standing}
	if s.stripe != nil {
		if p.stripe = new(s.stripe.stripeRecords); p.stripe.copiedLeases != nil {
			p.stripe.copiedLeases = new(p.stripe.copiedLeases.Copy())
		}
		p.stripe.rankings = p.stripe.rankings.from(s.kept)
	}
	return p
}

func (p striping) write(out *blockWriter) {
	if p.stripe != nil {
		p.stripe.write(out)
	}
	if p.stripe != nil && (p.stripe.edition.Number > 0 || p.standing == retired) {
		out.record(mirroringRecord, int64(p.standing))
		out.block = p.stripe.place.Append(p.stripe.edition.Append(out.block))
	}
	if p.stripe != nil && p.stripe.copiedLeases != nil {
		for l := range p.stripe.copiedLeases.Scan {
			out.record(copiedLeaseRecord, l.id, l.ttl, l.date)
		}
	}
	for i := range p.ledgers {
		p.ledgers[i].write(out)
	}
	p.floors.write(out)
	p.editions.write(out)
}

func (fs floors) write(out *blockWriter) {
	for _, f := range fs {
		out.record(floorRecord)
		out.block = f.Append(out.block)
	}
}

func writeDirectives(out *blockWriter, list []shardapi.Directive) {
	for i := range list {
		out.record(directiveRecord)
		out.block = list[i].Append(out.block)
	}
}

func (st *stripeRecords) write(out *blockWriter) {
	out.record(stripeRecord, int64(st.number), int64(st.done), int64(st.logged), int64(st.epochBegan))
	out.block = st.ran.Append(st.held.Append(out.block))
	for _, e := range st.waiting {
		out.record(heldEntryRecord)
		out.block = codec.AppendBytes(e.mark.Append(out.block), e.entry)
	}
	for _, e := range st.permitted {
		out.record(permitRecord)
		out.block = e.Append(out.block)
	}
	st.floors.write(out)
	writeDirectives(out, st.unlogged)
	for _, g := range st.rankings {
		out.record(rankingRecord)
		out.block = g.Append(out.block)
	}
	if len(st.deletes) > 0 {
		out.record(deletesRecord)
		out.block = codec.AppendBytes(out.block, st.deletes)
	}
	if st.sweep.horizon.Before != 0 {
		out.record(leaseSweepRecord, etcdwire.Flag(st.sweep.underWay), st.sweep.next, int64(st.sweep.kept))
		out.block = st.sweep.horizon.Append(out.block)
	}
	if st.ForgottenDelete != 0 {
		out.record(forgottenRecord, st.ForgottenDelete)
	}
	if len(st.lineage.Eras) > 0 {
		out.record(lineageRecord)
		out.block = st.lineage.Append(out.block)
	}
	for _, a := range st.absences {
		out.record(absenceRecord)
		out.block = a.Append(out.block)
	}
	for _, e := range st.epochs {
		out.record(epochEndRecord)
		out.block = e.Append(out.block)
	}
}

func (l *ledger) write(out *blockWriter) {
	out.record(ledgerRecord, int64(l.epoch), l.last, int64(l.heardAt), etcdwire.Flag(l.orphaned), int64(l.issued))
	out.block = l.ordered.Append(out.block)
	writeDirectives(out, l.queue)
	for _, id := range l.owedEnds {
		out.record(owedEndRecord, id)
	}
	for _, id := range slices.Sorted(maps.Keys(l.owedLeases)) {
		out.record(owedLeaseRecord, id, l.owedLeases[id])
	}
	if l.exclusion != (exclusion{}) || l.asked != 0 {
		out.record(exclusionRecord, etcdwire.Flag(l.excluded), etcdwire.Flag(l.relied), int64(l.returnedAt), int64(l.ending), l.asked, l.answered)
	}
	if l.permitted || l.floor.number != 0 {
		out.record(toldFloorRecord, etcdwire.Flag(l.permitted), int64(l.floor.number))
		out.block = l.floor.permit.Append(out.block)
	}
	if l.witnessed {
		out.record(witnessedRecord)
	}
	if l.dated || l.forgottenDelete != 0 {
		out.record(datedRecord, etcdwire.Flag(l.dated), l.forgottenDelete)
	}
	for _, g := range l.eras {
		out.record(eraRecord)
		out.block = g.Append(out.block)
	}
	for _, k := range l.skips {
		out.record(skipRecord, int64(k.number))
		out.block = k.through.Append(k.after.Append(out.block))
	}
	if l.keepsPast {
		out.record(pastRecord, int64(l.lostThrough))
		out.block = codec.AppendBytes(codec.AppendBytes(out.block, l.deletes), l.leaseChanges)
	}
	if len(l.trail) > 0 {
		out.record(trailRecord)
		out.block = codec.AppendBytes(out.block, l.trail)
	}
	if l.claimed != nil {
		out.record(claimRecord)
		out.block = codec.AppendBytes(out.block, l.claimed.Append(nil))
	}
}

func (s *Store) readStripingRecord(kind byte, r *codec.Reader) bool {
	switch st := s.stripe; {
	case kind == stripeRecord && st == nil && s.ordering.ledgers == nil:
		s.becomeStripe(stripeRecords{
			number: int(r.Int()), done: r.Uint(), logged: r.Uint(), epochBegan: r.Uint(), held: shardapi.ReadMark(r), ran: shardapi.ReadMark(r),
		})
	case kind == heldEntryRecord && st != nil:
		st.keep(shardapi.ReadMark(r), bytes.Clone(r.Bytes()))
	case kind == leaseSweepRecord && st != nil:
		st.sweep = leaseSweep{underWay: r.Int() != 0, next: r.Int(), kept: int(r.Int()), horizon: shardapi.ReadLeaseHorizon(r)}
	case kind == directiveRecord && st != nil:
		d, ok := shardapi.ReadDirective(r)
		st.unlogged = append(st.unlogged, d)
		return ok
	case kind == permitRecord && st != nil:
		st.permitted = append(st.permitted, shardapi.ReadPermittedEntry(r))
	case kind == floorRecord && st != nil:
		st.floors = append(st.floors, shardapi.ReadFloor(r))
	case kind == floorRecord && s.ordering.ledgers != nil:
		s.ordering.floors = append(s.ordering.floors, shardapi.ReadFloor(r))
	case kind == deletesRecord && st != nil:
		return st.deletes.read(r)
	case kind == forgottenRecord && st != nil:
		st.ForgottenDelete = r.Int()
	case kind == lineageRecord && st != nil:
		st.lineage = shardapi.ReadLineage(r)
	case kind == absenceRecord && st != nil:
		st.absences = append(st.absences, shardapi.ReadAbsence(r))
	case kind == epochEndRecord && st != nil:
		st.epochs = append(st.epochs, shardapi.ReadEpochEnd(r))
	case kind == mirroringRecord && st != nil:
		s.standing, st.edition, st.place = standing(r.Int()), shardapi.ReadEdition(r), shardapi.ReadMirrorPlace(r)
	case kind == rankingRecord && st != nil:
		st.rankings = append(st.rankings, shardapi.ReadRanking(r))
	case kind == copiedLeaseRecord && st != nil:
		st.copyLease(shardapi.LeaseTTL{ID: r.Int(), TTL: r.Int(), Granted: r.Int()})
	case kind >= editionsRecord && kind <= retiredDirectiveRecord && st == nil:
		return s.ordering.readRecord(kind, r)
	case kind == ledgerRecord && st == nil:
		s.ordering.ledgers = append(s.ordering.ledgers, ledger{
			epoch: r.Uint(), last: r.Int(), heardAt: time.Duration(r.Int()), orphaned: r.Int() != 0, issued: r.Uint(), ordered: shardapi.ReadMark(r),
		})
	default:
		return s.ordering.ledgers != nil && s.ordering.ledgers[len(s.ordering.ledgers)-1].readRecord(kind, r)
	}
	return true
}

func (l *ledger) readRecord(kind byte, r *codec.Reader) (ok bool) {
	switch kind {
	case directiveRecord:
		var d shardapi.Directive
		d, ok = shardapi.ReadDirective(r)
		l.queue = append(l.queue, d)
		return ok
	case owedEndRecord:
		l.owedEnds = append(l.owedEnds, r.Int())
	case owedLeaseRecord:
		if l.owedLeases == nil {
			l.owedLeases = map[int64]int64{}
		}
		id := r.Int()
		l.owedLeases[id] = r.Int()
	case exclusionRecord:
		l.exclusion = exclusion{excluded: r.Int() != 0, relied: r.Int() != 0, returnedAt: time.Duration(r.Int()), ending: r.Uint()}
		l.tickets = tickets{asked: r.Int(), answered: r.Int()}
	case toldFloorRecord:
		l.permitted, l.floor = r.Int() != 0, toldFloor{number: r.Uint(), permit: shardapi.ReadPermit(r)}
	case witnessedRecord:
		l.witnessed = true
	case datedRecord:
		l.dated, l.forgottenDelete = r.Int() != 0, r.Int()
	case eraRecord:
		l.eras = append(l.eras, shardapi.ReadEra(r))
	case skipRecord:
		l.skips = append(l.skips, skip{number: r.Uint(), after: shardapi.ReadMark(r), through: shardapi.ReadMark(r)})
	case pastRecord:
		l.keepsPast, l.lostThrough = true, r.Uint()
		return l.deletes.read(r) && l.leaseChanges.read(r)
	case trailRecord:
		return l.trail.read(r)
	case claimRecord:
		report, err := shardapi.ParseReport(r.Bytes())
		l.claimed = &report
		return err == nil && report.Claim != nil
	default:
		return false
	}
	return true
}

func (p *past) read(r *codec.Reader) bool {
	*p = bytes.Clone(r.Bytes())
	return p.each(math.MaxUint64, func(shardapi.Directive) {})
}

// finishStriping reports whether the records agree with each other.
func (s *Store) finishStriping() bool {
	if s.ordering.ledgers != nil {
		s.ordering.serve(s.ordering.serving, s.ordering.ledgers)
	}
	st := s.stripe
	if st == nil {
		return true
	}
	st.unloggedBytes = sizeOfDirectives(st.unlogged...)
	st.deletes.each(math.MaxUint64, st.noteDelete)
	for _, d := range st.unlogged {
		if d.Kind == shardapi.KeepFloor {
			st.FloorKept = d.Number
		}
	}
	s.stripe.publishProgress()
	return st.logged <= st.done && st.done-st.logged == uint64(len(st.unlogged))
}
