package state

import (
	"example.com/keyspace.git/internal/replica/state/mvcc"
	"example.com/keyspace.git/internal/wire/etcdwire"
)

// A write's ranges may take it over all the shard's keys this often, and over spareVisits more.
const (
	maxPasses   = 2 // a compare, and the delete that it guards
	spareVisits = 100_000
)

// visitsTooMuch reports whether a write would go through so many keys that its shard would stall.
// It counts both branches of a Txn, since choosing one is part of the work.
func (x *execution) visitsTooMuch() bool {
	left := maxPasses*x.store.db.Keys + spareVisits
	exceeds := func(key, end []byte) bool {
		if len(end) > 0 {
			left -= x.count(key, end, mvcc.At(x.revision))
		}
		return left < 0
	}
	for i := range x.request.Compares {
		if c := &x.request.Compares[i]; exceeds(c.Key, c.End) {
			return true
		}
	}
	for i := range x.request.Ops {
		// A plain Range stops at its limit or at the size of a reply, and is counted from totals.
		op := &x.request.Ops[i]
		plain := op.Kind == etcdwire.Range && op.InKeyOrder() && !op.Filtered() && op.Revision <= 0
		if !plain && exceeds(op.Key, op.End) {
			return true
		}
	}
	return false
}
