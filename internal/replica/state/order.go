package state

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// The ordering group of a striped shard is a store with no keys. It has the shard's revision, compaction and TTL
// leases, and turns all that needs a revision into directives for the stripes: see stripe.go for their side, rejoin.go and eras.go for recoveries, unusedleases.go for the leases that stripes forget, and floor.go for writes that were given up.

// A stripe is away once it has not reported for this long. It is then given no revision but that of a lease's end, since a watch would have to wait for it.
const awayAfter = 1500 * time.Millisecond

const mostQueuedBytes = 4 * shardapi.PageBytes

// An ordering is the part of a store that gives out a striped shard's revisions. Each revision goes to one stripe's entries
// or to one change of all stripes, and each stripe's directives are numbered without a gap, so all stripes agree on one order.
type ordering struct {
	*keys
	leases *leases
	guard  *guard

	ledgers []ledger // by stripe
	editions
	floors floors
	term   uint64 // of the entry that is being applied
	// announced, unless nil, has an epoch and term in which no ledger lacks its era. It only saves looking at them all.
	announced *shardapi.Era
}

// A ledger is what the ordering group knows of one stripe.
type ledger struct {
	epoch   uint64
	ordered shardapi.Mark // the entries through here have their revisions
	last    int64         // the last revision that it was given
	heardAt time.Duration
	// noResourcePrefixAt is the Held of its last report that said so. Only the frontier goes by this, and no snapshot has it.
	noResourcePrefixAt shardapi.Mark
	// orphaned is set if the stripe may have followed directives that this group has lost. It must then begin a new epoch.
	orphaned  bool
	claimed   *shardapi.Report // with which it waits for other orphans to rejoin; never changed
	reporting *shardapi.Report // whose entries are being given revisions; it counts only within one command
	floor     toldFloor
	// Until its reports are permitted, it may have these.
	permitted bool
	exclusion
	tickets
	skips []skip // oldest first; only appended to and cut at the front

	eras []shardapi.Era // the latest, oldest first; likewise

	issued uint64
	done   uint64               // of those, by its last report. Only admission goes by this, and no snapshot has it
	queue  []shardapi.Directive // those that its log may lack; only appended to and cut at the front, so a snapshot may share it

	// These outlast the queue, for a survivor that was behind. An earlier build's are not kept, since its snapshots lack them.
	keepsPast             bool
	deletes, leaseChanges past
	trail                 past
	lostThrough           uint64 // a recovery of this group may have lost some, up to this number
	// Once its reports are dated, so are new leases, and forgottenDelete is the revision of the last that has left deletes.
	dated           bool
	forgottenDelete int64

	// What became of leases while it was away. The ends come first, so an ID may be in both.
	owedEnds   []int64
	owedLeases map[int64]int64 // TTL by ID
}

// NewOrder returns the empty ordering group of an edition's stripes.
func NewOrder(edition shardapi.Edition) *Store {
	s := New()
	_ = s.change(func() { s.ordering.serve(edition.Number, make([]ledger, edition.Stripes)) }) // it is not closed
	return s
}

// Orders reports whether the store is an ordering group's. It never blocks.
func (s *Store) Orders() bool { return !s.ofStripe && s.stats.Load().Edition.Stripes > 0 }

func cloneLedgers(ledgers []ledger) []ledger {
	ledgers = slices.Clone(ledgers)
	for i := range ledgers {
		ledgers[i].owedLeases = maps.Clone(ledgers[i].owedLeases)
	}
	return ledgers
}

func (l *ledger) issue(d shardapi.Directive) {
	l.issued++
	if d.Number = l.issued; changesOnlyLeases(d) && l.keepsPast {
		d.Through = l.ordered
	}
	l.queue = append(l.queue, d)
	l.remember(d)
}

// changesOnlyLeases reports whether a directive changes no key and takes no revision. It still has a place among a stripe's entries.
func changesOnlyLeases(d shardapi.Directive) bool {
	return d.Kind == shardapi.AddLeases || d.Kind == shardapi.SealLease || d.Kind == shardapi.AdoptLeases || d.Kind == shardapi.DropCopiedLeases
}

// isNotice reports whether a directive only has a stripe remember something. After a recovery it is told what holds then.
func isNotice(d shardapi.Directive) bool {
	return d.Kind == shardapi.Witness || d.Kind == shardapi.BeginEra || d.Kind == shardapi.KeepFloor
}

// issueChange issues a directive that may change keys at its revision.
func (l *ledger) issueChange(d shardapi.Directive) {
	l.last, d.Through = d.Revision, l.ordered
	l.issue(d)
}

// sizeOfDirectives is about their size in memory, apart from any leases.
func sizeOfDirectives(list ...shardapi.Directive) (size int) {
	for i := range list {
		size += 64 + len(list[i].Keys.Start) + len(list[i].Keys.End) + 8*len(list[i].Places)
	}
	return size
}

// Backlogged reports whether an ordering group keeps so much for a stripe that it should take no range delete.
func (s *Store) Backlogged() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.ContainsFunc(s.ordering.ledgers, func(l ledger) bool { return sizeOfDirectives(l.queue...) > mostQueuedBytes })
}

func (l *ledger) away(now time.Duration) bool {
	return l.rejoins() || now-l.heardAt > awayAfter
}

func (l *ledger) rejoins() bool { return l.orphaned || l.claimed != nil }

// usesKeys reports whether an operation needs keys. An ordering group has none, and must refuse it instead of finding nothing.
func usesKeys(op shardapi.Op) bool {
	switch op {
	case shardapi.OpRange, shardapi.OpRangeMore, shardapi.OpRangeAhead, shardapi.OpMoveRange,
		shardapi.OpReadTxn, shardapi.OpChanges, shardapi.OpMeasure, shardapi.OpLookUp, shardapi.OpGets:
		return true
	default:
		return isKeyValueWrite(op)
	}
}

func (l *ledger) dropLogged(number uint64) {
	for len(l.queue) > 0 && l.queue[0].Number <= number {
		l.queue = l.queue[1:]
	}
}

// takeReport gives the next revisions to the entries that a stripe has committed since its last report.
func (o *ordering) takeReport(body []byte) shardapi.Code {
	r, err := shardapi.ParseReport(body)
	if err != nil {
		return shardapi.Malformed
	}
	o.takeUpEdition(r.Edition)
	l := o.ledgerOf(&r)
	switch {
	case l == nil:
		return shardapi.Malformed
	case r.Edition.Number != o.serving && r.Epoch != l.epoch:
		return shardapi.StripeAway
	case r.Edition.Number != o.serving:
		l.dropLogged(r.Logged)
		return shardapi.OK
	case r.Epoch > l.epoch:
		o.announced = nil
		if code := o.takeClaim(l, r); code != shardapi.OK {
			return code
		}
	case r.Epoch < l.epoch || l.orphaned || r.Done > l.issued:
		return shardapi.StripeAway
	}
	defer func() {
		if o.noteOpened(); o.lacksEra(l) {
			o.announced = nil
		}
	}()
	if l.heardAt, l.keepsPast, l.dated, l.reporting = o.clock, !r.Unclaimed, !r.Undated, &r; r.Dozes {
		l.heardAt += shardapi.DozeFor
	}
	if l.forget(r.Everywhere); o.version >= keepsTrails {
		l.extendTrail(&r)
	}
	l.done = r.Done
	if r.NoResourcePrefix && r.Held.Index >= l.ordered.Index {
		l.noResourcePrefixAt = r.Held
	}
	l.dropLogged(r.Logged)
	o.payOwed(l)
	if r.Compact > max(o.compacted, 0) && r.Compact <= o.revision && !o.feedsMirrors() {
		o.noteCompaction(r.Compact, r.CompactForDisk)
		o.compactTo(r.Compact)
	}
	if r.Unpermitted {
		o.orderOrSkip(l, r)
		return shardapi.OK
	}
	l.endExclusions(&r)
	o.tellFloor(l)
	o.orderUnless(o.belowFloor, l, &r, r.Held)
	return shardapi.OK
}

// order gives revisions to those of a stripe's entries, up to a mark, that have none.
func (o *ordering) order(l *ledger, through shardapi.Mark) {
	if through.Index <= l.ordered.Index {
		return
	}
	o.tellWantedLeases(l)
	l.issue(shardapi.Directive{Kind: shardapi.RunEntries, Revision: o.revision, Compacted: o.compacted, Through: through})
	if slots := through.Slots - l.ordered.Slots; slots > 0 {
		o.revision += slots - 1
		o.advance()
		l.last = o.revision
	}
	l.ordered = through
}

func (o *ordering) payOwed(l *ledger) {
	for _, id := range l.owedEnds {
		o.advance()
		l.issueChange(shardapi.Directive{Kind: shardapi.EndLease, Revision: o.revision, Leases: []shardapi.LeaseTTL{{ID: id}}})
	}
	if len(l.owedLeases) > 0 {
		added := shardapi.Directive{Kind: shardapi.AddLeases}
		for _, id := range slices.Sorted(maps.Keys(l.owedLeases)) {
			owed, _ := o.leases.get(id)
			added.Leases = append(added.Leases, shardapi.LeaseTTL{ID: id, TTL: l.owedLeases[id], Granted: owed.date})
		}
		l.issue(added)
		for _, owed := range added.Leases {
			if number := o.leases.sealOf(owed.ID); number != 0 {
				l.issueSeal(owed.ID, number)
			}
		}
	}
	l.owedEnds, l.owedLeases = nil, nil
}

// dateOfGrant returns shardapi.LeaseTTL.Granted for a lease that begins now.
func (o *ordering) dateOfGrant() int64 {
	for i := range o.ledgers {
		if o.ledgers[i].dated {
			return o.revision
		}
	}
	return 0
}

func (o *ordering) announceLease(began lease) {
	added := shardapi.Directive{Kind: shardapi.AddLeases, Leases: []shardapi.LeaseTTL{began.told()}}
	for i := range o.ledgers {
		switch l := &o.ledgers[i]; {
		case !l.away(o.clock):
			l.issue(added)
		case l.owedLeases == nil:
			l.owedLeases = map[int64]int64{began.id: began.told().TTL}
		default:
			l.owedLeases[began.id] = began.told().TTL
		}
	}
}

// announceLeaseEnd deletes a lease's keys in one revision. A stripe that rejoins is told later, since it keeps no history from before.
// Earlier versions also put off a stripe that is away, unless atOnce: see shardapi.AtOnceField and ExceptField.
func (o *ordering) announceLeaseEnd(id int64, atOnce bool, except shardapi.StripeSet) {
	o.advance()
	ended := shardapi.Directive{Kind: shardapi.EndLease, Revision: o.revision, Leases: []shardapi.LeaseTTL{{ID: id}}}
	for i := range o.ledgers {
		l := &o.ledgers[i]
		switch _, neverTold := l.owedLeases[id]; {
		case neverTold:
			delete(l.owedLeases, id)
		case l.rejoins() || o.version < endsLeasesEverywhere && l.away(o.clock) && (!atOnce || except.Has(i)):
			l.owedEnds = append(l.owedEnds, id)
		default:
			l.issueChange(ended)
		}
	}
}

// deleteAcross gives a range delete a revision of its own, in every stripe.
func (o *ordering) deleteAcross(body []byte) shardapi.Code {
	var request etcdwire.Request
	switch {
	case o.ledgers == nil || request.Parse(shardapi.OpDeleteRange, body) != nil:
		return shardapi.Malformed
	case o.guard.refuses(&request):
		return shardapi.Fenced
	case slices.ContainsFunc(o.ledgers, func(l ledger) bool { return l.away(o.clock) }):
		return shardapi.StripeAway
	}
	keys := etcdwire.KeyRange(bytes.Clone(request.Ops[0].Key), bytes.Clone(request.Ops[0].End))
	o.advance()
	deletion := shardapi.Directive{Kind: shardapi.DeleteKeys, Revision: o.revision, Keys: keys}
	if slices.ContainsFunc(o.ledgers, func(l ledger) bool { return l.keepsPast }) {
		deletion.Places = o.places()
	}
	for i := range o.ledgers {
		o.ledgers[i].issueChange(deletion)
	}
	return shardapi.OK
}

// places returns, for each stripe, the last entry that has its revisions.
func (o *ordering) places() (marks []shardapi.Mark) {
	for i := range o.ledgers {
		marks = append(marks, o.ledgers[i].ordered)
	}
	return marks
}

// owes reports whether a stripe has something to be told when it next reports.
func (o *ordering) owes(l *ledger) bool {
	return len(l.owedEnds)+len(l.owedLeases) > 0 || o.owesFloor(l)
}

// appendDirectives answers a Report.
func (x *execution) appendDirectives(report []byte) shardapi.Code {
	s := x.store
	r, err := shardapi.ParseReport(report)
	l := s.ordering.ledgerOf(&r)
	if err != nil || l == nil {
		return shardapi.Malformed
	}
	if l.orphaned {
		return shardapi.StripeAway
	}
	list := l.queue
	if len(list) > 0 && r.Done >= list[0].Number {
		list = list[min(r.Done-list[0].Number+1, uint64(len(list))):]
	}
	d := shardapi.Directives{List: list, Epoch: l.epoch, Issued: l.issued, Compacted: -1}
	if r.Edition.Number == s.ordering.serving {
		d.Revision, d.Compacted, d.Owed = s.revision, s.compacted, s.ordering.owes(l)
		d.Unsaved = s.compacted - s.oldestServed()
	}
	x.out = d.Append(x.out)
	return shardapi.OK
}

// appendStripeEpoch names no epoch for a stripe that has yet to report, as after a restore, or to rejoin.
func (x *execution) appendStripeEpoch(report []byte) shardapi.Code {
	o := &x.store.ordering
	r, err := shardapi.ParseReport(report)
	l := o.ledgerOf(&r)
	switch {
	case err != nil || l == nil:
		return shardapi.Malformed
	case r.Edition.Number != o.serving || l.ordered.Index == 0 || l.rejoins():
		return shardapi.StripeAway
	}
	x.out = codec.AppendUint(x.out, l.epoch)
	return shardapi.OK
}

func (x *execution) appendFrontier() shardapi.Code {
	o := &x.store.ordering
	if o.ledgers == nil {
		return shardapi.Malformed
	}
	f := shardapi.Frontier{Edition: o.serving, Revision: x.revision, Compacted: max(x.oldestServed(), 0), Kept: x.oldestInGrace(), Last: make([]int64, len(o.ledgers)), Terms: make([]uint64, len(o.ledgers))}
	for i := range o.ledgers {
		l := &o.ledgers[i]
		floorLogged := l.floor.number <= l.issued-uint64(len(l.queue))
		if f.Last[i] = l.last; floorLogged && !o.owes(l) && !l.away(o.clock) && len(o.leases.intents) == 0 { // only a stripe knows which keys are in doubt
			f.Terms[i] = l.ordered.Term
		}
	}
	if len(o.leases.intents)+len(o.guard.Fences) == 0 && !o.guard.Loading {
		f.NoResourcePrefix = shardapi.StripeSetOf(len(o.ledgers), func(i int) bool {
			l := &o.ledgers[i]
			return l.ordered.Index != 0 && l.noResourcePrefixAt == l.ordered && !l.rejoins()
		})
	}
	x.out = f.Append(x.out)
	return shardapi.OK
}
