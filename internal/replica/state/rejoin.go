package state

import (
	"cmp"
	"maps"
	"slices"

	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// A stripe that an operator has recovered begins an epoch, and must rejoin its ordering group. Either may hold what the
// other has lost. The ordering group has directives that the stripe's log lacks, and issues them again. After a recovery of
// the ordering group itself, the stripes know of later leases and range deletes, so it hears them all before it takes any back.

// hindsight is what a replica of a stripe has seen since it loaded its snapshot.
type hindsight struct{ informed int64 }

// Claim returns the report with which a stripe rejoins. A stripe's log must first have all that it has done, or its replicas would start from different states.
func (s *Store) Claim() shardapi.Report {
	p := s.Progress()
	r := p.Report
	if r.Done > r.Logged {
		return r
	}
	r.Claim = &shardapi.Claim{Revision: p.revision, Informed: p.informed, Absences: p.absences, Epochs: p.epochs, Lineage: p.lineage, Floors: p.floors, ForgottenDelete: p.ForgottenDelete, KeepsLeaseTime: true, KeepsRevisions: true}
	p.deletes.each(r.Done, func(d shardapi.Directive) { r.Claim.Deletes = append(r.Claim.Deletes, d) })
	for _, e := range p.waiting {
		if e.mark.Term < r.Held.Term {
			r.Claim.Waiting = append(r.Claim.Waiting, e.mark)
		}
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	r.Claim.Leases = s.leases.told()
	return r
}

// orphanStripes marks every stripe orphaned, when the ordering group itself begins a new epoch.
func (o *ordering) orphanStripes() {
	for i := range o.ledgers {
		l := &o.ledgers[i]
		l.orphaned, l.claimed = l.orphaned || l.ordered.Index > 0, nil
	}
}

func (o *ordering) hasOrphans() bool {
	return slices.ContainsFunc(o.ledgers, func(l ledger) bool { return l.orphaned })
}

// takeClaim deals with a report from a later epoch than the ledger's. If the result is OK, the ledger is in that epoch.
func (o *ordering) takeClaim(l *ledger, r shardapi.Report) shardapi.Code {
	switch {
	case l.ordered.Index == 0 && !l.orphaned && r.Ran.Index == 0, o.isOnlyOpening(l, &r): // the first is only being founded
		l.epoch = r.Epoch
		return shardapi.OK
	case r.Unclaimed:
		*l = ledger{epoch: r.Epoch, ordered: r.Ran, issued: r.Done}
		o.restartAt(o.revision + 1<<epochShift)
		o.resetLeasesOf(l)
		return shardapi.OK
	case l.claimed != nil && l.claimed.Epoch >= r.Epoch:
		return shardapi.StripeAway
	case r.Claim == nil:
		return shardapi.ClaimWanted
	case l.ordered.Index == 0 && !l.orphaned: // the group's log ends before any stripe's first report
		for i := range o.ledgers {
			o.ledgers[i].orphaned = o.ledgers[i].orphaned || o.ledgers[i].ordered.Index == 0
		}
	}
	l.claimed = &r
	if slices.ContainsFunc(o.ledgers, func(l ledger) bool { return l.orphaned && l.claimed == nil }) {
		return shardapi.StripeAway
	}
	o.rejoinClaimants(r.Claim.KeepsLeaseTime)
	return shardapi.OK
}

// RecoversMirrors is the cluster version from which a new stripe that has followed no directive is known to have lost none, and to know nothing of leases.
// The entries that it ran as a mirror would otherwise pass for ones that a lost part of the ordering group's log had ordered.
const RecoversMirrors version.Number = 10

// isOnlyOpening reports whether a report is a new stripe's first, to an ordering group that has not been recovered since the switch.
func (o *ordering) isOnlyOpening(l *ledger, r *shardapi.Report) bool {
	return o.version >= RecoversMirrors && l.ordered.Index == 0 && !l.orphaned && r.Done == 0 && o.switchedAt != 0 && int64(o.epoch)<<epochShift <= o.switchedAt
}

// rejoinClaimants takes stripes back. They may have lost changes that clients have seen, so the whole shard drops its history, which makes clients list again.
func (o *ordering) rejoinClaimants(keepLeaseTime bool) {
	var claimants []*ledger
	var epoch uint64
	var absences []shardapi.Absence
	deletes, known := map[int64]shardapi.Directive{}, slices.Clone(o.floors)
	for i := range o.ledgers {
		l := &o.ledgers[i]
		if l.witnessed = false; l.claimed != nil { // a witness may have lost what it was told
			absences, known = append(absences, l.claimed.Claim.Absences...), append(known, l.claimed.Claim.Floors...)
			claimants, epoch = append(claimants, l), max(epoch, l.claimed.Epoch)
			o.revision = max(o.revision, l.claimed.Claim.Revision)
			for _, d := range l.claimed.Claim.Deletes {
				if d.Places != nil { // a repeat is for one stripe
					deletes[d.Revision] = d
				}
			}
		}
	}
	now := o.clock
	if keepLeaseTime {
		now = o.leases.now()
	}
	if o.leasesWait() {
		o.leases.renewAll(now, keepLeaseTime)
	}
	told := slices.DeleteFunc(slices.Clone(claimants), func(l *ledger) bool { return o.version >= RecoversMirrors && o.serving > 0 && l.claimed.Done == 0 })
	proven := o.provenBy(claimants)
	o.leases.learn(told, dropDeadEnd(claimants), now)
	o.leases.stopRenewals()
	var finishes []func()
	for _, l := range claimants {
		finishes = append(finishes, o.rejoin(l, deletes, absences, known, proven))
	}
	// A watch that is current waits for the next revision. To jump further than the epoch would take a later restore's revisions.
	o.restartAt(max(o.revision+2, int64(min(epoch, maxEpoch))<<epochShift))
	o.resetLeasesOf(claimants...)
	for _, finish := range finishes {
		finish()
	}
}

// rejoin takes one claimant back, with what all groups remember. Once its leases are reset, finish orders the rest of the entries that it held.
func (o *ordering) rejoin(l *ledger, deletes map[int64]shardapi.Directive, absences []shardapi.Absence, known floors, proven int64) (finish func()) {
	r, void := l.claimed, o.belowFloor
	if l.orphaned || l.behind() || l.strayed() { // what has no revision here may have had one
		void = func(e shardapi.PermittedEntry) bool { return known.ruledOut(r.Stripe, e) }
	}
	reached, waiting := max(l.last, r.Claim.Revision), unrun(r.Claim.Waiting)
	o.reissue(l, &waiting, proven)
	missed, skips := missedSkip(r, absences)
	var ruledOut unrun
	excluded := l.exclusion != (exclusion{})
	if skips = skips && !excluded; skips {
		ruledOut = waiting.cutAfter(missed.after)
	}
	for _, revision := range slices.Sorted(maps.Keys(deletes)) {
		if d := deletes[revision]; revision > reached && len(d.Places) == len(o.ledgers) { // only other stripes remember it
			if d.Through = d.Places[r.Stripe]; !excluded {
				o.orderUnless(void, l, r, waiting.takeBefore(&d, r))
			}
			o.issueAnew(l, d)
		}
	}
	if skips {
		o.order(l, waiting.take(missed.after))
		l.skip(ruledOut.take(missed.through))
	}
	return func() {
		if !r.Unpermitted && !excluded {
			o.orderUnless(void, l, r, waiting.take(r.Held))
		}
	}
}

func (o *ordering) issueAnew(l *ledger, change shardapi.Directive) {
	if o.advance(); l.dated {
		change.Repeats = new(change.Origin())
	}
	change.Revision, change.Places = o.revision, nil
	l.issueChange(change)
}

func (o *ordering) resetLeasesOf(ledgers ...*ledger) {
	reset := shardapi.Directive{Kind: shardapi.ResetLeases, Revision: o.revision, Leases: o.leases.told()}
	for _, l := range ledgers {
		l.issueChange(reset)
		o.leases.tellDoubts(l)
	}
}

// remembered returns the queue, after those range deletes, changes of leases and skips that have left it.
// Each skip follows a RunEntries up to where it began, since the directives that ran those entries may be gone.
func (l *ledger) remembered(wanted func(*shardapi.Directive) bool) (all []shardapi.Directive) {
	var d shardapi.Directive
	add := func(next shardapi.Directive) {
		// The queue does not say where its skips begin, so they too are taken from l.skips.
		if d = next; d.Kind != shardapi.SkipEntries && !isNotice(d) && wanted(&d) {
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

// takeBefore is take for the entries that precede a change. Those of an earlier term all do, even if a later leader's log lacked them.
func (u *unrun) takeBefore(change *shardapi.Directive, r *shardapi.Report) shardapi.Mark {
	m := change.Origin().Through
	for _, held := range *u {
		if held.Term >= m.Term || r.Undated {
			break
		}
		m.Index = max(m.Index, held.Index)
	}
	return u.take(m)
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
func (o *ordering) neededBy(r *shardapi.Report, shared uint64) func(*shardapi.Directive) bool {
	var last shardapi.Mark
	if n := len(r.Claim.Waiting); n > 0 {
		last = r.Claim.Waiting[n-1]
	}
	ended := map[int64]bool{}
	return func(d *shardapi.Directive) bool {
		switch {
		case d.Number <= shared:
			return false
		case r.Undated || !last.Within(d.Through):
			return true
		case d.Kind == shardapi.EndLease:
			id := d.Leases[0].ID
			if ended[id] || hasFollowed(r.Claim, d) || !o.leases.exists(id) {
				return false
			}
			ended[id] = true
		}
		return !changesOnlyLeases(*d)
	}
}

// inherit keeps what a claimant has followed, since another of its replicas may be further behind.
func (l *ledger) inherit(old *ledger) {
	r, shared, strayed := old.claimed, old.shared(), old.strayed()
	l.dated, l.forgottenDelete, l.eras = !r.Undated, old.forgottenDelete, slices.Clone(r.Claim.Lineage.Eras)
	old.eachPast(shared, l.remember)
	var lastKept int64
	l.deletes.each(shared, func(d shardapi.Directive) { lastKept = d.Revision })
	if old.overtaken() && r.Claim.ForgottenDelete > lastKept { // the claim does not reach back to what the ledger has
		l.noteForgotten(r.Claim.ForgottenDelete)
	}
	l.skips = slices.DeleteFunc(slices.Clone(old.skips), func(k skip) bool { return k.number > shared })
	if l.lostThrough = min(old.lostThrough, r.Done); old.overtaken() || strayed {
		l.lostThrough = r.Done
	}
	if strayed {
		old.eachPast(old.issued, func(d shardapi.Directive) {
			if d.Number > shared && !changesOnlyLeases(d) && hasFollowed(r.Claim, &d) {
				d.Number = r.Done
				l.remember(d)
			}
		})
		return
	}
	for _, d := range r.Claim.Deletes {
		if d.Number > shared {
			l.remember(d)
		}
	}
}

// followable returns the directives that a claimant can still follow just as its lost replicas would have, up to the last that runs
// an entry which it holds. That one may be cut short. An orphan's end before a proven revision, since later ones may never have been committed.
func (l *ledger) followable(waiting unrun, proven int64) []shardapi.Directive {
	r, eras := l.claimed, l.claimed.Claim.Lineage.Eras
	if !r.Claim.KeepsRevisions || l.orphaned && l.shared() != r.Done || len(eras) == 0 || lastEra(eras).StripeEpoch != l.epoch {
		return nil
	}
	next, n := l.following(r.Done), 0
	if l.orphaned {
		next = issuedBefore(next, proven)
	}
	for i, d := range next {
		if d.Kind != shardapi.RunEntries && d.Kind != shardapi.SkipEntries {
			continue
		}
		// An entry of an earlier term may have been replaced. With the other's revision, it would pass for what clients have seen.
		last := waiting.take(d.Through)
		if last.Term != d.Through.Term {
			break
		}
		if next[i].Through, n = last, i+1; last != d.Through {
			break
		}
	}
	return next[:n]
}

// issueAsBefore issues a followable directive with the revision that it had.
func (l *ledger) issueAsBefore(d shardapi.Directive, waiting *unrun) {
	switch {
	case isNotice(d):
	case d.Kind == shardapi.SkipEntries:
		l.skip(waiting.take(d.Through))
	case d.Kind == shardapi.RunEntries:
		l.issue(d)
		l.ordered = waiting.take(d.Through)
	default:
		l.issue(d)
	}
}

// reissue begins a claimant's epoch with the directives that it has yet to follow, in their old order. Those that are not followable get new revisions.
func (o *ordering) reissue(l *ledger, waiting *unrun, proven int64) {
	old, r, shared := *l, l.claimed, l.shared()
	*l = ledger{epoch: r.Epoch, ordered: r.Ran, issued: r.Done, heardAt: o.clock, keepsPast: true, permitted: !r.Unpermitted, exclusion: old.outlasting(), tickets: old.tickets}
	defer func() { l.reporting = r }() // until then, the directives that it repeats bring the leases that its entries want
	if l.inherit(&old); l.dated {
		o.beginEra(l)
	}
	if old.overtaken() {
		return
	}
	// If only its lost replicas had the next few, those may have added leases that are forgotten.
	if first := old.leaseChanges.first(); shared+uint64(len(old.queue)) < old.issued && (first == 0 || first > shared+1 || old.lostThrough > shared) {
		l.issue(shardapi.Directive{Kind: shardapi.AddLeases, Leases: o.leases.told()})
		l.reporting = r
	}
	for _, d := range old.followable(*waiting, proven) {
		l.issueAsBefore(d, waiting)
		shared = d.Number
	}
	for _, d := range old.remembered(o.neededBy(r, shared)) {
		if d.Number <= shared {
			continue
		}
		if d.Kind == shardapi.SkipEntries {
			l.skip(waiting.take(d.Through))
			continue
		}
		if d.Kind != shardapi.RunEntries && !changesOnlyLeases(d) && !hasFollowed(r.Claim, &d) {
			o.order(l, waiting.takeBefore(&d, r))
			o.issueAnew(l, d)
		} else if o.order(l, waiting.take(d.Through)); changesOnlyLeases(d) {
			l.issue(d)
		}
	}
	o.order(l, waiting.take(old.ordered))
	l.owedEnds, l.owedLeases = old.owedEnds, old.owedLeases
	o.payOwed(l)
}
