package state

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// A stripe that an operator has recovered begins an epoch, and must rejoin its ordering group. Either may hold what the
// other has lost. The ordering group has directives that the stripe's log lacks, and issues them again. After a recovery of
// the ordering group itself, the stripes know of later leases and range deletes, so it hears them all before it takes any back.

// unknownSerial is that of a copy which only the stripes remembered. It passes for any grant with its ID, until an audit has the true one.
const unknownSerial = math.MaxUint64

// hindsight is what a replica of a stripe has seen since it loaded its snapshot.
type hindsight struct {
	informed   int64
	beforeSkip shardapi.Mark
}

// Claim returns the report with which a stripe rejoins. A stripe's log must first have all that it has done, or its replicas would start from different states.
func (s *Store) Claim() shardapi.Report {
	p := s.Progress()
	r := p.Report
	if r.Done > r.Logged {
		return r
	}
	r.Claim = &shardapi.Claim{Revision: p.revision, Informed: p.informed, Absences: p.absences, Epochs: p.epochs}
	p.deletes.each(r.Done, func(d shardapi.Directive) { r.Claim.Deletes = append(r.Claim.Deletes, d) })
	for _, e := range p.waiting {
		if e.mark.Term < r.Held.Term {
			r.Claim.Waiting = append(r.Claim.Waiting, e.mark)
		}
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	r.Claim.Leases = s.leaseTTLs()
	return r
}

func (s *Store) leaseTTLs() (all []shardapi.LeaseTTL) {
	all = slices.Grow(all, s.leases.byID.Len())
	for l := range s.leases.byID.Scan {
		all = append(all, shardapi.LeaseTTL{ID: l.id, TTL: l.ttl, Granted: l.date})
	}
	return all
}

// orphanStripes marks every stripe orphaned, when the ordering group itself begins a new epoch.
func (s *Store) orphanStripes() {
	for i := range s.ledgers {
		l := &s.ledgers[i]
		l.orphaned, l.claimed = l.orphaned || l.ordered.Index > 0, nil
	}
}

func (s *Store) hasOrphans() bool {
	return slices.ContainsFunc(s.ledgers, func(l ledger) bool { return l.orphaned })
}

// MayLackLease reports whether a command names a lease that an ordering group does not have, and may yet hear of from its stripes.
func (s *Store) MayLackLease(c *shardapi.Command) bool {
	var named []shardapi.LeaseCopy
	switch c.Op {
	case shardapi.OpLeaseGrant, shardapi.OpLeaseRevoke, shardapi.OpLeaseKeepAlive:
		id, _ := leaseIDOf(c)
		named = []shardapi.LeaseCopy{{ID: id}}
	case shardapi.OpLeaseShare, shardapi.OpLeaseAdopt, shardapi.OpLeaseEndCopy, shardapi.OpLeaseRecord:
		named, _ = shardapi.ParseLeaseCopies(c.Body)
	default:
		return false
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.hasOrphans() && slices.ContainsFunc(named, func(c shardapi.LeaseCopy) bool { return !s.leaseExists(c.ID) })
}

// takeClaim deals with a report from a later epoch than the ledger's. If the result is OK, the ledger is in that epoch.
func (s *Store) takeClaim(l *ledger, r shardapi.Report) shardapi.Code {
	switch {
	case l.ordered.Index == 0 && !l.orphaned && r.Ran.Index == 0: // it is only being founded
		l.epoch = r.Epoch
		return shardapi.OK
	case r.Unclaimed:
		*l = ledger{epoch: r.Epoch, ordered: r.Ran, issued: r.Done}
		s.restartAt(s.revision + 1<<epochShift)
		s.resetLeasesOf(l)
		return shardapi.OK
	case l.claimed != nil && l.claimed.Epoch >= r.Epoch:
		return shardapi.StripeAway
	case r.Claim == nil:
		return shardapi.ClaimWanted
	case l.ordered.Index == 0 && !l.orphaned: // the group's log ends before any stripe's first report
		for i := range s.ledgers {
			s.ledgers[i].orphaned = s.ledgers[i].orphaned || s.ledgers[i].ordered.Index == 0
		}
	}
	l.claimed = &r
	if slices.ContainsFunc(s.ledgers, func(l ledger) bool { return l.orphaned && l.claimed == nil }) {
		return shardapi.StripeAway
	}
	s.rejoinClaimants()
	return shardapi.OK
}

// rejoinClaimants takes stripes back. They may have lost changes that clients have seen, so the whole shard drops its history, which makes clients list again.
func (s *Store) rejoinClaimants() {
	var claimants []*ledger
	var epoch uint64
	var absences []shardapi.Absence
	deletes := map[int64]shardapi.Directive{}
	for i := range s.ledgers {
		l := &s.ledgers[i]
		if l.witnessed = false; l.claimed != nil { // a witness may have lost what it was told
			absences = append(absences, l.claimed.Claim.Absences...)
			claimants, epoch = append(claimants, l), max(epoch, l.claimed.Epoch)
			s.revision = max(s.revision, l.claimed.Claim.Revision)
			for _, d := range l.claimed.Claim.Deletes {
				deletes[d.Revision] = d
			}
		}
	}
	s.learnLeases(claimants)
	for _, l := range claimants {
		r := l.claimed
		known, waiting := max(l.last, r.Claim.Revision), unrun(r.Claim.Waiting)
		s.reissue(l, &waiting)
		missed, skips := missedSkip(r, absences)
		var ruledOut unrun
		if skips = skips && l.exclusion == (exclusion{}); skips {
			ruledOut = waiting.cutAfter(missed.after)
		}
		for _, revision := range slices.Sorted(maps.Keys(deletes)) {
			if d := deletes[revision]; revision > known && len(d.Places) == len(s.ledgers) { // only other stripes remember it
				if l.exclusion == (exclusion{}) {
					s.order(l, waiting.take(d.Places[r.Stripe]))
				}
				s.issueAnew(l, d)
			}
		}
		if skips {
			s.order(l, waiting.take(missed.after))
			l.skip(ruledOut.take(missed.through))
		}
	}
	// A watch that is current waits for the next revision. To jump further than the epoch would take a later restore's revisions.
	s.restartAt(max(s.revision+2, int64(min(epoch, maxEpoch))<<epochShift))
	s.resetLeasesOf(claimants...)
}

func (s *Store) issueAnew(l *ledger, change shardapi.Directive) {
	s.advance()
	change.Revision, change.Places = s.revision, nil
	l.issueChange(change)
}

func (s *Store) resetLeasesOf(ledgers ...*ledger) {
	reset := shardapi.Directive{Kind: shardapi.ResetLeases, Revision: s.revision, Leases: s.leaseTTLs()}
	for _, l := range ledgers {
		l.issueChange(reset)
	}
}

// overtaken reports whether the claimant has followed directives that the ledger has lost.
func (l *ledger) overtaken() bool {
	return l.orphaned && (l.claimed.Done > l.issued || l.claimed.Ran.Term > l.ordered.Term)
}

// learnLeases brings the group's leases up to what its stripes know. To end a lease deletes keys, so that
// takes proof: the best informed stripe lacks it, and every stripe that has it stopped before that one did.
func (s *Store) learnLeases(claimants []*ledger) {
	witnesses := slices.DeleteFunc(slices.Clone(claimants), func(l *ledger) bool { return !l.overtaken() })
	if len(witnesses) == 0 {
		return
	}
	best := slices.MaxFunc(witnesses, func(a, b *ledger) int { return cmp.Compare(a.claimed.Claim.Informed, b.claimed.Claim.Informed) })
	lives := map[int64]bool{}
	for id := range best.owedLeases {
		lives[id] = true
	}
	granted := map[int64]shardapi.LeaseTTL{}
	for _, l := range witnesses {
		claim, ended := l.claimed.Claim, map[int64]bool{}
		for _, id := range l.owedEnds {
			ended[id] = true
		}
		for _, held := range claim.Leases {
			if l != best && claim.Revision < best.claimed.Claim.Informed {
				break
			}
			if lives[held.ID] = true; !ended[held.ID] && held.Granted >= granted[held.ID].Granted {
				granted[held.ID] = held
			}
		}
	}
	for _, l := range s.leases.byID.Items() {
		if !lives[l.id] {
			s.endLease(l)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(granted)) {
		held := granted[id]
		switch known, exists := s.leases.get(id); {
		case exists && held.Granted <= known.date:
			known.date = held.Granted
			s.leases.set(known)
		case held.TTL == 0:
			s.leases.set(lease{id: id, serial: unknownSerial, date: held.Granted})
		default:
			s.leases.lastSerial++
			s.leases.renew(lease{id: id, serial: s.leases.lastSerial, ttl: held.TTL, date: held.Granted}, s.clock)
		}
	}
}

// remembered returns the queue, after those range deletes, changes of leases and skips that have left it.
// Each skip follows a RunEntries up to where it began, since the directives that ran those entries may be gone.
func (l *ledger) remembered(wanted func(*shardapi.Directive) bool) (all []shardapi.Directive) {
	var d shardapi.Directive
	add := func(next shardapi.Directive) {
		// The queue does not say where its skips begin, so they too are taken from l.skips. Witnesses are called anew.
		if d = next; d.Kind != shardapi.SkipEntries && d.Kind != shardapi.Witness && wanted(&d) {
			all = append(all, d)
		}
	}
	l.eachPast(l.issued-uint64(len(l.queue)), add)
	for _, d := range l.queue {
		add(d)
	}
	for _, k := range l.skips {
		all = append(all,
			shardapi.Directive{Number: k.number, Kind: shardapi.RunEntries, Through: k.after},
			shardapi.Directive{Number: k.number, Kind: shardapi.SkipEntries, Through: k.through})
	}
	slices.SortStableFunc(all, func(a, b shardapi.Directive) int { return cmp.Compare(a.Number, b.Number) })
	return all
}

// unrun has the marks of the entries that a claimant holds. It may lack an entry that a directive names, so its own marks are used.
type unrun []shardapi.Mark

// take removes the marks through m, and returns the last of those, or the zero Mark.
func (u *unrun) take(m shardapi.Mark) (last shardapi.Mark) {
	for ; len(*u) > 0 && (*u)[0].Within(m); *u = (*u)[1:] {
		last = (*u)[0]
	}
	return last
}

// cutAfter removes the marks after m, and returns them.
func (u *unrun) cutAfter(m shardapi.Mark) (later unrun) {
	later = *u
	later.take(m)
	*u = (*u)[:len(*u)-len(later)]
	return later
}

// neededBy returns a test of whether a claimant needs a directive again. Those that follow all its held entries need not
// tell it of leases, since ResetLeases will. Only the first end of an ID that lives again must still delete what those entries put.
func (s *Store) neededBy(r *shardapi.Report) func(*shardapi.Directive) bool {
	var last shardapi.Mark
	if n := len(r.Claim.Waiting); n > 0 {
		last = r.Claim.Waiting[n-1]
	}
	ended := map[int64]bool{}
	return func(d *shardapi.Directive) bool {
		switch {
		case d.Number <= r.Done:
			return false
		case r.Undated || !last.Within(d.Through):
			return true
		case d.Kind == shardapi.EndLease:
			id := d.Leases[0].ID
			if ended[id] || d.Revision <= r.Claim.Revision || !s.leaseExists(id) {
				return false
			}
			ended[id] = true
		}
		return !changesOnlyLeases(*d)
	}
}

// inherit keeps what a claimant has followed, since another of its replicas may be further behind.
func (l *ledger) inherit(old *ledger) {
	r := old.claimed
	l.dated, l.forgottenDelete = !r.Undated, old.forgottenDelete
	old.eachPast(r.Done, l.remember)
	l.skips = slices.DeleteFunc(slices.Clone(old.skips), func(k skip) bool { return k.number > r.Done })
	if l.lostThrough = min(old.lostThrough, r.Done); old.overtaken() {
		l.lostThrough = r.Done
	}
	for _, d := range r.Claim.Deletes {
		if d.Number > old.issued {
			l.remember(d)
		}
	}
}

// reissue begins a claimant's epoch with the directives that it has yet to follow, in their old order and at new revisions.
func (s *Store) reissue(l *ledger, waiting *unrun) {
	old, r := *l, l.claimed
	*l = ledger{epoch: r.Epoch, ordered: r.Ran, issued: r.Done, heardAt: s.clock, keepsPast: true, exclusion: old.outlasting(), tickets: old.tickets}
	if l.inherit(&old); old.overtaken() {
		return
	}
	// If only its lost replicas had the next few, those may have added leases that are forgotten.
	if first := old.leaseChanges.first(); r.Done+uint64(len(old.queue)) < old.issued && (first == 0 || first > r.Done+1 || old.lostThrough > r.Done) {
		l.issue(shardapi.Directive{Kind: shardapi.AddLeases, Leases: s.leaseTTLs()})
	}
	for _, d := range old.remembered(s.neededBy(r)) {
		if d.Number <= r.Done {
			continue
		}
		if d.Kind == shardapi.SkipEntries {
			l.skip(waiting.take(d.Through))
			continue
		}
		s.order(l, waiting.take(d.Through))
		switch {
		case changesOnlyLeases(d):
			l.issue(d)
		case d.Kind != shardapi.RunEntries && d.Revision > r.Claim.Revision:
			s.issueAnew(l, d)
		}
	}
	s.order(l, waiting.take(old.ordered))
	l.owedEnds, l.owedLeases = old.owedEnds, old.owedLeases
	s.payOwed(l)
}
