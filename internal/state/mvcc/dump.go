package mvcc

import (
	"bytes"
	"errors"
	"slices"

	"keyspace/internal/etcdwire"
	"keyspace/internal/shardapi"
	"keyspace/internal/state/arena"
)

// Dump yields all that a DB compacted at one revision holds as of a later one:
// keys in order, and each key's versions from the newest to the oldest. A version's
// rank is its place, from 1, among those written since the compaction revision
// began, or 0 if it is older. DBs that had the same writes yield the same.
func (r *Reader) Dump(compacted, revision int64, yield func(v *Version, rank int64)) {
	if !r.proceed() {
		return
	}
	db := r.db
	origin := db.positionOf(compacted) - 1
	var keys shardapi.KeyRange
	// chain yields v and the versions before it. If a step ends on the way, it
	// returns the position of the last one that it yielded, and otherwise -1.
	chain := func(v *Version) int64 {
		for ; v != nil && v.Mod >= compacted; v = db.before(v, compacted) {
			position := db.log.widen(v.position)
			yield(v, position-origin)
			if r.work += visitCost; r.tired() {
				return position
			}
		}
		if v != nil && !v.Deleted() {
			yield(v, 0)
		}
		return -1
	}
	group := make([]arena.Ref, 0, AheadKeys)
	for r.proceed() {
		group = group[:0]
		db.index.root.each(&db.index, keys, 0, func(e entry) bool {
			group = append(group, e.ref())
			return len(group) < cap(group)
		})
		if len(group) == 0 {
			return
		}
		db.fetchChains(group, compacted)
		position := int64(-1)
		for i, ref := range group {
			newest := db.versions.at(ref)
			if position = chain(r.back(newest, At(revision))); r.tired() || i == len(group)-1 {
				keys.Start = append(append(keys.Start[:0], newest.Key()...), 0)
				break
			}
		}
		for position >= 0 && r.proceed() {
			position = chain(db.before(db.logged(position), compacted))
		}
	}
}

// before returns the version that v replaced, unless compaction lets Reclaim free it.
func (db *DB) before(v *Version, compacted int64) *Version {
	if old := db.versions.at(v.prev); old != nil && (v.Mod > compacted || old.Mod >= compacted) {
		return old
	}
	return nil
}

// ErrInconsistent is returned by a Restorer for versions that Dump cannot have yielded.
var ErrInconsistent = errors.New("versions are inconsistent")

// A Restorer fills an empty DB from a Dump. After an error the DB is fit only for Close.
type Restorer struct {
	db                  *DB
	compacted, revision int64
	chain               []arena.Ref // the versions so far of the last key
	ranked              int64       // how many versions had a rank
}

// NewRestorer returns a Restorer for a Dump with these arguments.
func NewRestorer(db *DB, compacted, revision int64) *Restorer {
	return &Restorer{db: db, compacted: compacted, revision: revision}
}

// maxRank keeps positions within the 32 bits that a Version stores.
const maxRank = 1 << 31

// Add takes the next version, as its KeyValue, its Mod and its rank.
func (l *Restorer) Add(kv *etcdwire.KeyValue, mod, rank int64) error {
	db := l.db
	if len(kv.Key) == 0 || len(kv.Key) > MaxKeyBytes || mod < 1 || mod > l.revision ||
		rank < 0 || rank > maxRank || (rank > 0) != (mod >= l.compacted) ||
		kv.Version == 0 && (rank == 0 || kv.Lease != 0) {
		return ErrInconsistent
	}
	if len(l.chain) > 0 {
		newer := db.versions.at(l.chain[len(l.chain)-1])
		switch order := bytes.Compare(kv.Key, newer.Key()); {
		case order > 0:
			l.installChain()
		case order < 0 || !newer.is(logged) || rank > int64(newer.position):
			return ErrInconsistent
		}
	}
	ref, v := db.versions.add(kv, mod)
	l.chain = append(l.chain, ref)
	if rank > 0 {
		v.position = uint32(rank - 1)
		v.mark(logged)
		l.ranked++
	}
	return nil
}

func (l *Restorer) installChain() {
	for _, ref := range slices.Backward(l.chain) {
		l.db.install(ref, l.db.versions.at(ref))
	}
	l.chain = l.chain[:0]
}

// Finish rebuilds the log, whose length is known only now.
func (l *Restorer) Finish() error {
	db := l.db
	l.installChain()
	for db.log.end < l.ranked {
		db.log.grow()
	}
	consistent := db.index.root.each(&db.index, shardapi.KeyRange{}, l.compacted, func(e entry) bool {
		for ref := e.ref(); ref != 0 && db.versions.at(ref).is(logged); ref = db.versions.at(ref).prev {
			position := int64(db.versions.at(ref).position)
			if position >= l.ranked || *db.log.slot(position) != 0 {
				return false
			}
			*db.log.slot(position) = ref
		}
		return true
	})
	for p := int64(1); consistent && p < l.ranked; p++ {
		consistent = db.logged(p-1).Mod <= db.logged(p).Mod
	}
	if !consistent {
		return ErrInconsistent
	}
	return nil
}

// Leases yields each lease that a live key has, in no order.
func (db *DB) Leases(yield func(lease int64) bool) {
	for lease := range db.leased {
		if !yield(lease) {
			return
		}
	}
}
