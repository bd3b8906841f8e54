package mvcc

import (
	"bytes"
	"errors"
	"slices"

	"example.com/keyspace.git/internal/replica/state/arena"
	"example.com/keyspace.git/internal/wire/etcdwire"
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
	d := dump{Reader: r, compacted: compacted, revision: revision, origin: r.db.positionOf(compacted) - 1, yield: yield}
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
	consistent := db.index.root.each(&db.index, shardapi.KeyRange{}, sieve{unchangedSince: l.compacted}, func(e entry) bool {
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
