package state

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/replica/state/mvcc"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// Limits bound each write of a log entry. The entry states them, so that it always runs as it first did. Zero is no limit.
type Limits struct {
	ValueBytes int64 // that it compares or sorts by, unpacked
	ReplyBytes int64 // if that is less than MaxResponseBytes
}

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

// unpacksTooMuch reports whether a write would compare or sort by more than its limit, in both branches of a Txn.
// It goes through no more keys than visitsTooMuch has allowed, and unpacks nothing.
func (x *execution) unpacksTooMuch() bool {
	left := x.limits.ValueBytes
	if left == 0 {
		return false
	}
	take := func(key, end []byte, revision int64) {
		x.scan(key, end, mvcc.At(revision), func(v *mvcc.Version) bool {
			left -= v.PlainSize()
			return left >= 0
		})
	}
	for i := range x.request.Compares {
		if c := &x.request.Compares[i]; c.Target == pb.Compare_VALUE {
			take(c.Key, c.End, x.revision)
		}
	}
	var put int64
	for i := range x.request.Ops {
		switch op := &x.request.Ops[i]; {
		case op.Kind == etcdwire.Put:
			put += int64(etcdwire.PlainSize(op.Value, op.Packed))
		case !sortsByValue(op):
		case op.Revision <= 0:
			left -= put // it may see what the request has put before it
			take(op.Key, op.End, x.revision)
		case x.checkRevision(op.Revision, x.compacted) == shardapi.OK:
			take(op.Key, op.End, op.Revision)
		}
	}
	return left < 0
}

func sortsByValue(op *etcdwire.Op) bool {
	return op.Kind == etcdwire.Range && !op.CountOnly && op.SortTarget == pb.RangeRequest_VALUE
}
