package state

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// The ordering group of a striped shard is a store with no keys. It has the shard's revision, compaction and TTL
// leases, and turns all that needs a revision into directives for the stripes: see stripe.go for their side, rejoin.go and eras.go for recoveries, and exclusion.go for reads while one is away.

// A stripe is away once it has not reported for this long. It is then given no revision, which a watch would have to wait for.
const awayAfter = 1500 * time.Millisecond

const mostQueuedBytes = 4 * shardapi.PageBytes

// A ledger is what the ordering group knows of one stripe.
type ledger struct {
	epoch   uint64
	ordered shardapi.Mark // the entries through here have their revisions
	last    int64         // the last revision that it was given
	heardAt time.Duration
	// orphaned is set if the stripe may have followed directives that this group has lost. It must then begin a new epoch.
	orphaned bool
	claimed  *shardapi.Report // with which it waits for other orphans to rejoin; never changed
	exclusion
	tickets
	skips []skip // oldest first; only appended to and cut at the front

	eras []shardapi.Era // the latest, oldest first; likewise

	issued uint64
	queue  []shardapi.Directive // those that its log may lack; only appended to and cut at the front, so a snapshot may share it

	// These outlast the queue, for a survivor that was behind. An earlier build's are not kept, since its snapshots lack them.
	keepsPast             bool
	deletes, leaseChanges past
	lostThrough           uint64 // a recovery of this group may have lost some, up to this number
	// Once its reports are dated, so are new leases, and forgottenDelete is the revision of the last that has left deletes.
	dated           bool
	forgottenDelete int64

	// What became of leases while it was away. The ends come first, so an ID may be in both.
	owedEnds   []int64
	owedLeases map[int64]int64 // TTL by ID
}

// NewOrder returns the empty ordering group of a shard with so many stripes.
func NewOrder(stripes int) *Store {
	s := New()
	s.becomeOrder(make([]ledger, stripes))
	return s
}

func (s *Store) becomeOrder(ledgers []ledger) {
	s.ledgers, s.leases.began = ledgers, s.announceLease
}

// Orders returns the number of stripes that the store orders, which is 0 unless it is an ordering group's.
func (s *Store) Orders() int { return len(s.ledgers) }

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
	return d.Kind == shardapi.AddLeases || d.Kind == shardapi.SealLease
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
	return slices.ContainsFunc(s.ledgers, func(l ledger) bool { return sizeOfDirectives(l.queue...) > mostQueuedBytes })
}

func (l *ledger) away(now time.Duration) bool {
	return l.rejoins() || now-l.heardAt > awayAfter
}

func (l *ledger) rejoins() bool { return l.orphaned || l.claimed != nil }

// usesKeys reports whether an operation needs keys. An ordering group has none, and must refuse it instead of finding nothing.
func usesKeys(op shardapi.Op) bool {
	switch op {
	case shardapi.OpRange, shardapi.OpRangeMore, shardapi.OpRangeAhead, shardapi.OpMoveRange,
		shardapi.OpReadTxn, shardapi.OpChanges, shardapi.OpMeasure, shardapi.OpLookUp:
		return true
	default:
		return isKeyValueWrite(op)
	}
}

func (s *Store) parseReport(body []byte) (shardapi.Report, *ledger) {
	r, err := shardapi.ParseReport(body)
	if err != nil || r.Stripe < 0 || r.Stripe >= len(s.ledgers) {
		return r, nil
	}
	return r, &s.ledgers[r.Stripe]
}

// takeReport gives the next revisions to the entries that a stripe has committed since its last report.
func (s *Store) takeReport(body []byte) shardapi.Code {
	r, l := s.parseReport(body)
	switch {
	case l == nil:
		return shardapi.Malformed
	case r.Epoch > l.epoch:
		if code := s.takeClaim(l, r); code != shardapi.OK {
			return code
		}
	case r.Epoch < l.epoch || l.orphaned || r.Done > l.issued:
		return shardapi.StripeAway
	}
	l.heardAt, l.keepsPast, l.dated = s.clock, !r.Unclaimed, !r.Undated
	l.forget(r.Everywhere)
	for len(l.queue) > 0 && l.queue[0].Number <= r.Logged {
		l.queue = l.queue[1:]
	}
	s.payOwed(l)
	if r.Compact > max(s.compacted, 0) && r.Compact <= s.revision {
		s.compactTo(r.Compact)
	}
	s.orderOrSkip(l, r)
	return shardapi.OK
}

// order gives revisions to those of a stripe's entries, up to a mark, that have none.
func (s *Store) order(l *ledger, through shardapi.Mark) {
	if through.Index <= l.ordered.Index {
		return
	}
	l.issue(shardapi.Directive{Kind: shardapi.RunEntries, Revision: s.revision, Compacted: s.compacted, Through: through})
	if slots := through.Slots - l.ordered.Slots; slots > 0 {
		s.revision += slots - 1
		s.advance()
		l.last = s.revision
	}
	l.ordered = through
}

func (s *Store) payOwed(l *ledger) {
	for _, id := range l.owedEnds {
		s.advance()
		l.issueChange(shardapi.Directive{Kind: shardapi.EndLease, Revision: s.revision, Leases: []shardapi.LeaseTTL{{ID: id}}})
	}
	if len(l.owedLeases) > 0 {
		added := shardapi.Directive{Kind: shardapi.AddLeases}
		for _, id := range slices.Sorted(maps.Keys(l.owedLeases)) {
			owed, _ := s.leases.get(id)
			added.Leases = append(added.Leases, shardapi.LeaseTTL{ID: id, TTL: l.owedLeases[id], Granted: owed.date})
		}
		l.issue(added)
		for _, owed := range added.Leases {
			if number := s.leases.former.seals[owed.ID]; number != 0 {
				l.issueSeal(owed.ID, number)
			}
		}
	}
	l.owedEnds, l.owedLeases = nil, nil
}

// dateOfGrant returns shardapi.LeaseTTL.Granted for a lease that begins now.
func (s *Store) dateOfGrant() int64 {
	for i := range s.ledgers {
		if s.ledgers[i].dated {
			return s.revision
		}
	}
	return 0
}

func (s *Store) announceLease(began lease) {
	added := shardapi.Directive{Kind: shardapi.AddLeases, Leases: []shardapi.LeaseTTL{began.told()}}
	for i := range s.ledgers {
		switch l := &s.ledgers[i]; {
		case !l.away(s.clock):
			l.issue(added)
		case l.owedLeases == nil:
			l.owedLeases = map[int64]int64{began.id: began.told().TTL}
		default:
			l.owedLeases[began.id] = began.told().TTL
		}
	}
}

// announceLeaseEnd deletes a lease's keys in one revision, except those of a stripe that is away.
func (s *Store) announceLeaseEnd(id int64) {
	s.advance()
	ended := shardapi.Directive{Kind: shardapi.EndLease, Revision: s.revision, Leases: []shardapi.LeaseTTL{{ID: id}}}
	for i := range s.ledgers {
		l := &s.ledgers[i]
		switch _, neverTold := l.owedLeases[id]; {
		case neverTold:
			delete(l.owedLeases, id)
		case l.away(s.clock):
			l.owedEnds = append(l.owedEnds, id)
		default:
			l.issueChange(ended)
		}
	}
}

// deleteAcross gives a range delete a revision of its own, in every stripe.
func (s *Store) deleteAcross(body []byte) shardapi.Code {
	var request etcdwire.Request
	switch {
	case s.ledgers == nil || request.Parse(shardapi.OpDeleteRange, body) != nil:
		return shardapi.Malformed
	case s.guard.refuses(&request):
		return shardapi.Fenced
	case slices.ContainsFunc(s.ledgers, func(l ledger) bool { return l.away(s.clock) }):
		return shardapi.StripeAway
	}
	keys := etcdwire.KeyRange(bytes.Clone(request.Ops[0].Key), bytes.Clone(request.Ops[0].End))
	s.advance()
	deletion := shardapi.Directive{Kind: shardapi.DeleteKeys, Revision: s.revision, Keys: keys}
	if slices.ContainsFunc(s.ledgers, func(l ledger) bool { return l.keepsPast }) {
		for i := range s.ledgers {
			deletion.Places = append(deletion.Places, s.ledgers[i].ordered)
		}
	}
	for i := range s.ledgers {
		s.ledgers[i].issueChange(deletion)
	}
	return shardapi.OK
}

// appendDirectives answers a Report.
func (x *execution) appendDirectives(report []byte) shardapi.Code {
	s := x.store
	r, l := s.parseReport(report)
	if l == nil {
		return shardapi.Malformed
	}
	if l.orphaned {
		return shardapi.StripeAway
	}
	list := l.queue
	if len(list) > 0 && r.Done >= list[0].Number {
		list = list[min(r.Done-list[0].Number+1, uint64(len(list))):]
	}
	x.out = shardapi.Directives{
		List: list, Epoch: l.epoch, Issued: l.issued, Revision: s.revision, Compacted: s.compacted,
		Owed: len(l.owedEnds)+len(l.owedLeases) > 0, Settle: l.returnedAt, Asked: l.awaited(),
	}.Append(x.out)
	return shardapi.OK
}

func (x *execution) appendFrontier() shardapi.Code {
	if x.store.ledgers == nil {
		return shardapi.Malformed
	}
	f := shardapi.Frontier{Revision: x.revision, Compacted: max(x.compacted, 0), Kept: x.kept, Last: make([]int64, len(x.store.ledgers))}
	for i := range f.Last {
		f.Last[i] = x.store.ledgers[i].last
	}
	x.out = f.Append(x.out)
	return shardapi.OK
}
