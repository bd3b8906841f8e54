package mvcc

import (
	"bytes"
	"slices"

	"example.com/keyspace.git/internal/replica/state/arena"
)

// members lists a lease's live versions, in no order. One that leaves makes a gap, which the next
// to come fills. Moving another into it would wait for main memory twice, to find it and to tell it.
type members struct {
	refs    []arena.Ref
	live    uint32
	lastGap uint32 // if there is any; each gap holds gapBit and the index of the one before it
}

const gapBit arena.Ref = 1 << 63

// appendTo may be called on nil.
func (m *members) appendTo(refs []arena.Ref) []arena.Ref {
	if m != nil {
		for _, ref := range m.refs {
			if ref&gapBit == 0 {
				refs = append(refs, ref)
			}
		}
	}
	return refs
}

func (db *DB) attach(ref arena.Ref, v *Version) {
	if v.Lease() == 0 {
		return
	}
	m := db.leased[v.Lease()]
	if m == nil {
		m = new(members)
		db.leased[v.Lease()] = m
	}
	if int(m.live) < len(m.refs) {
		v.link, m.lastGap = m.lastGap, uint32(m.refs[m.lastGap])
		m.refs[v.link] = ref
	} else {
		v.link, m.refs = m.live, append(m.refs, ref)
	}
	m.live++
}

func (db *DB) detach(v *Version) {
	m := db.leased[v.Lease()]
	if m == nil {
		return // it has no lease, or one whose keys are all going
	}
	m.refs[v.link], m.lastGap = gapBit|arena.Ref(m.lastGap), v.link
	if m.live--; m.live == 0 {
		delete(db.leased, v.Lease())
	}
}

// HasKeys reports whether any live key has the lease.
func (db *DB) HasKeys(lease int64) bool { return db.leased[lease] != nil }

// HasKeyThat reports whether any live key with the lease passes a test.
func (db *DB) HasKeyThat(lease int64, passes func(key []byte) bool) bool {
	m := db.leased[lease]
	return m != nil && slices.ContainsFunc(m.refs, func(ref arena.Ref) bool { return ref&gapBit == 0 && passes(db.versions.at(ref).Key()) })
}

// LeasesInUse returns the number of leases that have a live key.
func (db *DB) LeasesInUse() int64 { return int64(len(db.leased)) }

// Leases yields each lease that a live key has, in no order.
func (db *DB) Leases(yield func(lease int64) bool) {
	for lease := range db.leased {
		if !yield(lease) {
			return
		}
	}
}

// LeasedKeys returns copies of the keys that a lease had at a revision, in no order, unless it now has more than most,
// or several times as many versions have been written since. The revision must not be before Reclaim's horizon.
func (db *DB) LeasedKeys(lease, revision int64, most int) (keys [][]byte, ok bool) {
	const versionsForAKey = 8 // they are only looked at
	m, later := db.leased[lease], db.positionOf(revision+1)
	if m != nil && int(m.live) > most || db.log.end-later > versionsForAKey*int64(most) {
		return nil, false
	}
	// A version that was live at the revision still is, or a later one has replaced it.
	consider := func(v *Version) {
		v.verifyKey()
		if v != nil && v.Mod <= revision && v.Lease() == lease && !v.Deleted() {
			keys = append(keys, bytes.Clone(v.Key()))
		}
	}
	for _, ref := range m.appendTo(nil) {
		consider(db.versions.at(ref))
	}
	for ; later < db.log.end; later++ {
		consider(db.versions.at(db.logged(later).prev))
	}
	return keys, true
}
