package mvcc

import (
	"bytes"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/replica/state/arena"
	"example.com/keyspace.git/internal/wire/etcdwire"
)

// ErrInconsistent is returned by a Restorer for versions that Dump cannot have yielded.
var ErrInconsistent = errors.New("versions are inconsistent")

// A Restorer fills an empty DB from a Dump. It must be closed, and after an error the DB is fit only for Close.
//
// Keys come in order, so its caller appends them to the index without a search. The log, the
// leases' lists and the calls of the DB's changed are in other orders, and are left to two goroutines.
type Restorer struct {
	db                  *DB
	compacted, revision int64
	chain               []placed // the versions so far of the last key
	fork                fork     // of that key
	cursor              cursor
	live, logged        sideline

	// These belong to logged's goroutine.
	ranked   int64 // how many versions had a rank
	repeated bool  // two had the same
}

// A placed is a version with its address, which another goroutine could not look up while the arena grows.
type placed struct {
	ref arena.Ref
	*Version
}

// NewRestorer returns a Restorer for a Dump with these arguments.
func NewRestorer(db *DB, compacted, revision int64) *Restorer {
	l := &Restorer{db: db, compacted: compacted, revision: revision}
	l.live.start(func(v placed) {
		db.attach(v.ref, v.Version)
		db.changed(nil, v.Version)
	})
	l.logged.start(func(v placed) {
		slot := db.log.reach(int64(v.position))
		l.ranked, l.repeated = l.ranked+1, l.repeated || *slot != 0
		*slot = v.ref
	})
	return l
}

// Close waits for the Restorer's goroutines.
func (l *Restorer) Close() {
	l.live.Finish()
	l.logged.Finish()
}

// maxRank keeps positions within the 32 bits that a Version stores.
const maxRank = 1 << 31

// Add takes the next version, as its KeyValue, its Mod and its rank.
func (l *Restorer) Add(kv *etcdwire.KeyValue, mod, rank int64) error {
	if len(kv.Key) == 0 || len(kv.Key) > MaxKeyBytes || mod < 1 || mod > l.revision ||
		rank < 0 || rank > maxRank || (rank > 0) != (mod >= l.compacted) ||
		kv.Version == 0 && (rank == 0 || kv.Lease != 0) {
		return ErrInconsistent
	}
	if len(l.chain) > 0 {
		newer := l.chain[len(l.chain)-1]
		depth := commonPrefix(kv.Key, newer.Key())
		switch order := bytes.Compare(kv.Key[depth:], newer.Key()[depth:]); {
		case order > 0:
			l.installChain()
			l.fork = forkAt(kv.Key, depth)
		case order < 0 || !newer.is(logged) || rank > int64(newer.position):
			return ErrInconsistent
		}
	}
	ref, v := l.db.versions.add(kv, mod)
	l.chain = append(l.chain, placed{ref, v})
	if rank > 0 {
		v.position = uint32(rank - 1)
		v.mark(logged)
	}
	return nil
}

func (l *Restorer) installChain() {
	db, c := l.db, &l.cursor
	if c.leaf == nil || c.leaf.n == leafKeys {
		db.index.seek(c, l.chain[0].Key())
	} else {
		c.place = place{slot: int(c.leaf.n), fork: l.fork, ownFork: true}
	}
	for i, v := range slices.Backward(l.chain) {
		if c.found {
			db.chain(l.chain[i+1].ref, l.chain[i+1].Version, v.Version)
		}
		db.index.set(c, v.ref, v.Version)
		if v.is(logged) {
			l.logged.add(v)
		}
		if i > 0 || v.Deleted() {
			db.addHistory(v.Version)
		} else {
			db.Keys, db.LiveBytes = db.Keys+1, db.LiveBytes+v.Size()
			l.live.add(v)
		}
	}
	l.chain = l.chain[:0]
}

// Finish closes the Restorer, and checks the log, which is whole only now.
func (l *Restorer) Finish() error {
	if len(l.chain) > 0 {
		l.installChain()
	}
	if l.Close(); l.repeated || l.ranked != l.db.log.end {
		return ErrInconsistent
	}
	const parts = 4 // which wait for memory side by side
	var checks errgroup.Group
	for i := range int64(parts) {
		checks.Go(func() error { return l.checkOrder(max(l.ranked*i/parts, 1), l.ranked*(i+1)/parts) })
	}
	return checks.Wait()
}

// checkOrder fails if a version at one of the log's positions [from, to) is older than the one before it.
func (l *Restorer) checkOrder(from, to int64) error {
	for p := from; p < to; p++ {
		l.db.versions.fetchHeader(*l.db.log.slot(min(p+AheadKeys, to-1)))
		if l.db.logged(p-1).Mod > l.db.logged(p).Mod {
			return ErrInconsistent
		}
	}
	return nil
}

// A sideline does something to versions on another goroutine, in the order in which they are added.
type sideline struct{ Relay[[]placed] }

func (s *sideline) start(do func(placed)) {
	s.Start(func(batch *[]placed) {
		for i, v := range *batch {
			fetch((*batch)[min(i+AheadKeys/4, len(*batch)-1)].Version)
			do(v)
		}
		*batch = (*batch)[:0]
	})
}

func (s *sideline) add(v placed) {
	const batchVersions = 4096
	if *s.Batch = append(*s.Batch, v); len(*s.Batch) == batchVersions {
		s.Pass()
	}
}
