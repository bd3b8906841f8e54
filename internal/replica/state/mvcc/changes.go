package mvcc

import (
	"slices"

	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	// Changes reads this much of the log before it judges whether the ranges are narrow.
	probeVersions = 512
	// It gives up on the index after this many versions, and on the log after this many.
	maxIndexVersions = 32 << 10
	maxLogVersions   = 128 << 10
)

// Changes yields the versions of the ranges' keys from revision from through
// revision last, in the order of writing. Once yield has returned false, or much
// has been read, it ends with the revision that it is in. It returns the last
// revision that it has covered.
//
// If few changes match, it finds the rest through the index instead of the log,
// at a cost that follows the ranges' own keys and versions. The Reader may end detached.
func (r *Reader) Changes(ranges []shardapi.KeyRange, from, last int64, yield func(*Version) bool) (through int64) {
	r.detach()
	start, end := r.history.positionOf(from), r.history.positionOf(last+1)
	var previous int64
	matches, wanted := 0, true
	// visit returns false, and lowers last, if the reply should end before this position.
	visit := func(position int64) bool {
		if !r.proceed() {
			return false
		}
		r.detach()
		r.work += visitCost
		v := r.history.logged(position)
		v.verifyKey()
		if !wanted && v.Mod > previous {
			last = v.Mod - 1
			return false
		}
		if previous = v.Mod; shardapi.RangesHold(ranges, v.Key()) {
			matches++
			wanted = yield(v) && wanted
		}
		return true
	}
	for p := start; p < end && visit(p); p++ {
		if (p-start)%AheadKeys == 0 {
			r.history.fetchLogged(p+1, min(p+1+AheadKeys, end), matches > 0)
		}
		if p-start == probeVersions && matches < probeVersions/16 {
			if positions, ok := r.positionsByIndex(ranges, previous, p+1, end); ok {
				for _, position := range positions {
					if !visit(position) {
						break
					}
				}
				break
			}
		}
		wanted = wanted && p-start < maxLogVersions
	}
	return last
}

// Changed returns how many keys a revision has changed.
func (r *Reader) Changed(revision int64) int64 {
	return r.history.positionOf(revision+1) - r.history.positionOf(revision)
}

// positionsByIndex returns the ranges' positions from start up to end, whose
// revisions are since or later, unless reading the log would be cheaper.
func (r *Reader) positionsByIndex(ranges []shardapi.KeyRange, since, start, end int64) (positions []int64, ok bool) {
	const seekVersions = 16 // what finding a range costs
	db := r.db
	budget := min((end-start)/2, maxIndexVersions) - int64(len(ranges))*seekVersions
	collect := func(e entry) bool {
		for v := db.versions.at(e.ref()); v != nil && budget > 0; v = db.versions.at(v.prev) {
			r.work += visitCost
			budget--
			position := db.log.widen(v.position)
			if !v.is(logged) || position < start {
				break
			}
			if position < end {
				positions = append(positions, position)
			}
		}
		return budget > 0
	}
	if budget <= 0 || !r.attach() {
		return nil, false
	}
	for _, keys := range ranges {
		r.work += seekVersions * visitCost
		if budget <= 0 || !r.entries(keys, sieve{unchangedSince: since}, collect) {
			return nil, false
		}
	}
	slices.Sort(positions)
	return slices.Compact(positions), true
}

// Replaced returns what v's key held at the revision before v's, or nil. That
// revision must not be before Reclaim's horizon.
func (r *Reader) Replaced(v *Version) *Version {
	if old := r.back(v, At(v.Mod-1)); old != nil && !old.Deleted() {
		return old
	}
	return nil
}
