package mvcc

import (
	"example.com/keyspace.git/internal/replica/state/arena"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// Dump yields all that a DB compacted at one revision holds as of a later one:
// keys in order, and each key's versions from the newest to the oldest. A version's
// rank is its place, from 1, among those written since the compaction revision
// began, or 0 if it is older. DBs that had the same writes yield the same.
func (r *Reader) Dump(compacted, revision int64, yield func(v *Version, rank int64)) {
	if !r.attach() {
		return
	}
	d := dump{Reader: r, compacted: compacted, revision: revision, origin: r.db.positionOf(compacted) - 1}
	d.yield = func(v *Version, rank int64) {
		v.Verify()
		yield(v, rank)
	}
	var keys shardapi.KeyRange
	var newest []arena.Ref
	for want := AheadKeys; r.attach(); {
		newest = r.db.index.root.appendNewest(&r.db.index, newest[:0], keys, want)
		if len(newest) == 0 {
			return
		}
		r.detach()
		begun, position := d.chains(newest)
		keys.Start = append(append(keys.Start[:0], r.history.versions.at(newest[begun-1]).Key()...), 0)
		want = min(begun+begun/4+AheadKeys, detachedStepBytes/visitCost) // a little more than a step has time for
		for position >= 0 && r.proceed() {
			r.detach()
			position = d.chain(r.history.before(r.history.logged(position), compacted))
		}
	}
}

type dump struct {
	*Reader
	compacted, revision int64
	origin              int64 // the position of rank 0
	yield               func(v *Version, rank int64)
}

// chains yields the chains of some keys until the step ends. It returns how many it has begun, and what chain returned for the last.
func (d *dump) chains(newest []arena.Ref) (begun int, position int64) {
	for i, ref := range newest {
		if i%AheadKeys == 0 {
			d.history.fetchChains(newest[i:min(i+AheadKeys, len(newest))], d.compacted)
		}
		if position = d.chain(d.back(d.history.versions.at(ref), At(d.revision))); position >= 0 || d.tired() {
			return i + 1, position
		}
	}
	return len(newest), -1
}

// chain yields v and the versions before it. If the step ends on the way, it
// returns the position of the last one that it yielded, and otherwise -1.
func (d *dump) chain(v *Version) int64 {
	for ; v != nil && v.Mod >= d.compacted; v = d.history.before(v, d.compacted) {
		position := d.history.log.widen(v.position)
		d.yield(v, position-d.origin)
		if d.work += visitCost; d.tired() {
			return position
		}
	}
	if v != nil && !v.Deleted() {
		d.yield(v, 0)
	}
	return -1
}
