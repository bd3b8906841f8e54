package mvcc

import "example.com/keyspace.git/internal/replica/state/arena"

// Reclaim does about budget microseconds of work to free what no read at the
// horizon revision or later can see, and to give memory back to the system.
// It reports whether work is left.
//
// Versions before the horizon leave the log, and free the versions that they
// replaced. Those at the horizon must stay, for a watch that starts there, but
// free theirs too: db.trimmed is the position up to which that has been done.
func (db *DB) Reclaim(horizon int64, budget int) bool {
	steps := 2 * budget
	for steps > 0 && db.log.first < db.log.end && db.logged(db.log.first).Mod < horizon {
		steps -= db.dropOldest(horizon)
	}
	db.trimmed = max(db.trimmed, db.log.first)
	for ; steps > 0 && db.trimmed < db.log.end && db.logged(db.trimmed).Mod <= horizon; steps-- {
		db.freeReplaced(db.logged(db.trimmed))
		db.trimmed++
	}
	if steps <= 0 {
		return true // moving blocks that are about to be freed would be wasted work
	}
	db.index.repack(budget)
	db.versions.Tidy(budget, db.versionMoved)
	db.index.leaves.Tidy(budget/4, db.index.leafMoved)
	db.log.memory.Tidy(budget/4, db.log.chunkMoved)
	return db.Reclaimable(horizon)
}

// Hurry has the Readers that have detached end their steps at once, until wait returns.
func (db *DB) Hurry(wait func()) {
	db.reclaimWaits.Store(true)
	defer db.reclaimWaits.Store(false)
	wait()
}

// Reclaimable reports whether Reclaim has work to do.
func (db *DB) Reclaimable(horizon int64) bool {
	return db.log.first < db.log.end && db.logged(db.log.first).Mod < horizon ||
		db.trimmed < db.log.end && db.logged(db.trimmed).Mod <= horizon ||
		db.index.repackFrom != nil || db.versions.Untidy() || db.index.leaves.Untidy() || db.log.memory.Untidy()
}

// dropOldest drops a few versions before the horizon from the log, and returns their number.
func (db *DB) dropOldest(horizon int64) (dropped int) {
	var group, gone [2 * AheadKeys]arena.Ref
	refs := group[:min(int64(len(group)), db.log.end-db.log.first)]
	for i := range refs {
		refs[i] = *db.log.slot(db.log.first + int64(i))
	}
	for _, ref := range refs {
		db.versions.fetchHeader(ref)
	}
	for _, ref := range refs {
		if prev := db.versions.at(ref).prev; prev != 0 {
			db.versions.fetchHeader(prev)
		}
	}
	deletedKeys := gone[:0]
	for _, ref := range refs {
		v := db.versions.at(ref)
		if v.Mod >= horizon {
			break
		}
		db.freeReplaced(v)
		db.log.dropFirst(v)
		dropped++
		if v.Deleted() && v.is(replaced) {
			db.logged(db.log.widen(v.link)).prev = 0
			db.free(ref)
		} else if v.Deleted() {
			deletedKeys = append(deletedKeys, ref)
		}
	}
	db.eachAhead(deletedKeys, fetchForRemoval, func(ref arena.Ref, _ *Version) {
		db.index.remove(db.cursor)
		db.free(ref)
	})
	return dropped
}

// freeReplaced leaves a version that is still logged, which is one of the same revision.
func (db *DB) freeReplaced(v *Version) {
	if v.prev != 0 && !db.versions.at(v.prev).is(logged) {
		db.free(v.prev)
		v.prev = 0
	}
}

func (db *DB) free(ref arena.Ref) {
	v := db.versions.at(ref)
	if v.keyLenAndFlags == 0 {
		panic("mvcc: version freed twice")
	}
	db.HistoryBytes -= v.Size()
	size := headerBytes + v.extended() + int(v.Size())
	db.versions.countUse(v, -1)
	v.keyLenAndFlags = 0
	db.versions.Recycle(ref, size)
}

func (db *DB) versionMoved(_, to arena.Ref) {
	v := db.versions.at(to)
	if v.is(logged) {
		*db.log.slot(db.log.widen(v.position)) = to
	}
	if v.is(replaced) {
		db.logged(db.log.widen(v.link)).prev = to
		return
	}
	if v.Lease() != 0 {
		db.leased[v.Lease()].refs[v.link] = to
	}
	db.index.find(db.cursor, v)
	*db.cursor.leaf.in(db.cursor.cell) = entryOf(to, v)
}
