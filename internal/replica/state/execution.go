package state

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/replica/state/mvcc"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// An execution runs requests and builds the bodies of their replies. The same
// code serves a write, a read, and the replay of a write that has already run.
type execution struct {
	hold // of which the writer uses only the store
	// position is the store's when the request began. In a replay, its revision
	// is the one that the first run began from.
	position
	request *etcdwire.Request
	reader  mvcc.Reader
	out     []byte
	quiet   bool // nobody wants the reply
	unpacker

	succeeded []bool // for each Txn on the path taken, by its index in request.Ops
	changes   int64  // made so far, all in the revision after x.revision
	replaying bool
	limits    Limits // of the writer's entry

	work         int64 // apart from the keys visited and the reply: see takeWork
	mostWork     int64 // past which a read gives up, or 0
	pricesValues bool
	linearizable bool
	expected     int64           // the size of the reply, if tooLarge has measured it
	gaveUp       shardapi.Code   // why a read has ended early, or OK
	passed       map[string]bool // see Asker
	goesOn       func() bool     // see Asker
	repeats      bool            // it is a read that may go over the same keys again and again

	pinned bool // by a read that has paused
}

func (x *execution) reset(s *Store, out []byte) {
	x.store, x.out = s, out[:0]
	x.work, x.reader.Visited = 0, 0
	x.reader.Reset(s.db)
	x.begin()
}

func (x *execution) begin() { x.position, x.changes, x.replaying = x.store.position, 0, false }

// The detail of a key-value write's outcome.
const (
	tookRevision = 1 << iota
	tookSuccessBranch
	needsPast // with needsHistory: it read an earlier revision too

	// needsHistory says that the reply is rebuilt from the revision that the write began from.
	// A session does not know which operation an outcome is of, and no other detail is negative.
	needsHistory = math.MinInt64
)

// write runs x.request, which is nil if it could not be parsed.
func (x *execution) write(session uint64) (code shardapi.Code, detail int64) {
	x.begin()
	if x.request == nil {
		return shardapi.Malformed, 0
	}
	x.notePastReads()
	if x.visitsTooMuch() || x.unpacksTooMuch() {
		return shardapi.TooMuchWork, 0
	}
	if x.doubt() != 0 {
		return shardapi.LeaseSealed, 0
	}
	x.expected = 0
	if code := x.prepare(shardapi.NamesLoans(session)); code != shardapi.OK {
		return code, 0
	}
	if !x.quiet {
		x.makeRoom()
	}
	x.perform(0)
	if x.changes > 0 {
		x.store.advance()
		detail |= tookRevision
	}
	if x.request.Ops[0].Kind == etcdwire.Txn && x.succeeded[0] {
		detail |= tookSuccessBranch
	}
	return shardapi.OK, detail
}

// replay builds the reply of a write that has succeeded before, and changes
// nothing. It reports false if that needs history which is no longer kept.
func (x *execution) replay(o outcome) bool {
	x.begin()
	x.replaying, x.revision = true, o.revision-o.detail&tookRevision
	if x.request == nil {
		return false
	}
	x.succeeded = slices.Grow(x.succeeded[:0], len(x.request.Ops))[:len(x.request.Ops)]
	x.succeeded[0] = o.detail&tookSuccessBranch != 0
	rebuildable := x.eachOnPath(0, func(i int) bool {
		switch op := &x.request.Ops[i]; {
		case x.isPlain(i):
			return true
		case x.revision < x.oldestHeld() || op.Revision > 0 && op.Revision < x.oldestHeld():
			return false
		case op.Kind == etcdwire.Txn:
			x.succeeded[i] = x.holds(op)
		}
		return true
	})
	if rebuildable {
		x.perform(0)
	}
	return rebuildable
}

// isPlain reports whether an operation's part of a reply can be rebuilt with no history.
func (x *execution) isPlain(i int) bool {
	op := &x.request.Ops[i]
	return op.Kind == etcdwire.Put && !op.PrevKV || op.Kind == etcdwire.Txn && i == 0
}

// needs returns what a replay will need of the write that has just succeeded.
func (x *execution) needs() (detail int64) {
	x.eachOnPath(0, func(i int) bool {
		if !x.isPlain(i) {
			detail |= needsHistory
		}
		if x.request.Ops[i].Revision > 0 {
			detail |= needsPast
		}
		return true
	})
	return detail
}

// branch returns the bounds, in request.Ops, of the branch that a Txn takes.
func (x *execution) branch(txn int) (from, to int) {
	op := &x.request.Ops[txn]
	if x.succeeded[txn] {
		return txn + 1, op.Else
	}
	return op.Else, op.Next
}

// eachOnPath visits an operation and, if it is a Txn, those of the branch that
// it takes, until visit returns false. visit may decide that branch.
func (x *execution) eachOnPath(i int, visit func(i int) bool) bool {
	if !visit(i) {
		return false
	}
	if x.request.Ops[i].Kind == etcdwire.Txn {
		for j, to := x.branch(i); j < to; j = x.request.Ops[j].Next {
			if !x.eachOnPath(j, visit) {
				return false
			}
		}
	}
	return true
}

// prepare chooses every branch and finds any error before the first change, all
// against the state that the request began from, as etcd does.
func (x *execution) prepare(namesLoans bool) (code shardapi.Code) {
	if x.store.moves.guard.refuses(x.request) {
		return shardapi.Fenced
	}
	ops, loans := x.request.Ops, x.request.Loans()
	x.succeeded = slices.Grow(x.succeeded[:0], len(ops))[:len(ops)]
	mayBeLarge := len(ops) > MaxResponseBytes/(2*etcdwire.MaxRequestBytes) || x.limits.ReplyBytes > 0 && len(ops) > fewOps
	x.eachOnPath(0, func(i int) bool {
		switch op := &ops[i]; op.Kind {
		case etcdwire.Txn:
			x.succeeded[i] = x.holds(op)
			if x.comparesUnsureCreate(op) {
				code = shardapi.Compacted
			}
		case etcdwire.Put:
			if loan, ok := loans[op.Lease]; ok {
				code = x.store.leases.checkLoan(loan)
			} else if namesLoans && x.store.leases.needsLoan(op.Lease) {
				code = shardapi.LeaseNotFound
			}
			if code == shardapi.OK {
				code = x.checkPut(i)
			}
		case etcdwire.Range:
			mayBeLarge = mayBeLarge || len(op.End) > 0
			if op.Revision != 0 {
				code = x.checkRevision(op.Revision, x.oldestForRequest())
			}
		case etcdwire.Delete:
			mayBeLarge = mayBeLarge || len(op.End) > 0 && op.PrevKV
		}
		return code == shardapi.OK
	})
	if code == shardapi.OK && mayBeLarge && x.tooLarge() {
		return shardapi.ResponseTooLarge
	}
	return code
}

func (x *execution) checkRevision(revision, oldest int64) shardapi.Code {
	switch {
	case revision > x.revision:
		return shardapi.FutureRevision
	case revision < oldest:
		return shardapi.Compacted
	}
	return shardapi.OK
}

func (x *execution) checkPut(i int) shardapi.Code {
	switch op := &x.request.Ops[i]; {
	case !x.store.dictionaries.mayStore(op.Value, op.Packed):
		return shardapi.NoDictionary
	case op.Lease != 0 && !x.store.leases.exists(op.Lease):
		return shardapi.LeaseNotFound
	case x.store.leases.sealOf(op.Lease) != 0:
		return shardapi.LeaseSealed
	case (op.IgnoreValue || op.IgnoreLease) && x.store.db.Latest(op.Key) == nil:
		return shardapi.KeyNotFound
	case op.Guarded:
		if old := x.store.db.Latest(op.Key); old != nil && (!x.request.MayMove(i, old.Lease()) || x.store.leases.shortens(old.Lease(), op.Lease)) {
			return shardapi.KeyGuarded
		}
	}
	return shardapi.OK
}

// shortens reports whether a key would get a lower TTL by a change of lease. A stripe does not know a part's, and leaves that to the router.
func (ls *leases) shortens(from, to int64) bool {
	old, _ := ls.get(from)
	next, _ := ls.get(to)
	return next.ttl != 0 && next.ttl < old.ttl
}

// tooLarge judges the size of the reply before any of it is built, so that a
// replica that builds none decides the same.
func (x *execution) tooLarge() bool {
	var size, put int64
	defer func() { x.expected = size }()
	most := min(cmp.Or(x.limits.ReplyBytes, MaxResponseBytes), MaxResponseBytes)
	return !x.eachOnPath(0, func(i int) bool {
		op := &x.request.Ops[i]
		if op.Kind == etcdwire.Range && !op.CountOnly || op.PrevKV {
			size += put // it may see what the request has put before it
			size += x.measure(op, most-size)
		}
		if op.Kind == etcdwire.Put {
			put += int64(len(op.Key) + etcdwire.PlainSize(op.Value, op.Packed))
		}
		return size <= most
	})
}

// holds evaluates the compares of a Txn.
func (x *execution) holds(txn *etcdwire.Op) bool {
	for i := txn.FirstCompare; i < txn.EndCompare; i++ {
		c := &x.request.Compares[i]
		found, holds := false, true
		x.scan(c.Key, c.End, mvcc.At(x.revision), func(v *mvcc.Version) bool {
			found, holds = true, x.satisfies(v, c)
			return holds
		})
		if !found {
			// A missing key has zero for each number, and no value at all.
			holds = c.Target != pb.Compare_VALUE && x.satisfies(&mvcc.Version{}, c)
		}
		if !holds {
			return false
		}
	}
	return true
}

func (x *execution) satisfies(v *mvcc.Version, c *etcdwire.Compare) bool {
	order := 0
	switch c.Target {
	case pb.Compare_VERSION:
		order = cmp.Compare(v.Version(), c.Number)
	case pb.Compare_CREATE:
		order = cmp.Compare(v.Create(), c.Number)
	case pb.Compare_MOD:
		order = cmp.Compare(v.ModRevision(), c.Number)
	case pb.Compare_LEASE:
		order = cmp.Compare(v.Lease(), c.Number)
	case pb.Compare_VALUE:
		order = bytes.Compare(x.examine(v), c.Value)
	}
	switch c.Result {
	case pb.Compare_EQUAL:
		return order == 0
	case pb.Compare_NOT_EQUAL:
		return order != 0
	case pb.Compare_GREATER:
		return order > 0
	case pb.Compare_LESS:
		return order < 0
	}
	return true // as etcd does for a result that it does not know
}

// view returns the state that the next operation sees.
func (x *execution) view() mvcc.View {
	switch {
	case x.changes == 0:
		return mvcc.At(x.revision)
	case x.replaying:
		return x.store.db.During(x.revision+1, x.changes)
	}
	return mvcc.At(x.revision + 1)
}

// perform runs an operation that prepare has passed, and appends its response without the header.
func (x *execution) perform(i int) {
	switch op := &x.request.Ops[i]; op.Kind {
	case etcdwire.Put:
		x.put(op)
	case etcdwire.Delete:
		x.deleteRange(op)
	case etcdwire.Range:
		if !x.quiet {
			x.rangeInTxn(op)
		}
	case etcdwire.Txn:
		if x.succeeded[i] {
			x.out = etcdwire.AppendInt(x.out, 2, 1)
		}
		for j, to := x.branch(i); j < to; j = x.request.Ops[j].Next {
			start := len(x.out)
			x.perform(j)
			x.wrapResponse(start, x.request.Ops[j].Kind)
		}
	}
}

// wrapResponse makes the output from start on one of a Txn's responses.
func (x *execution) wrapResponse(start int, kind etcdwire.Kind) {
	if x.quiet {
		return
	}
	var revision int64 // etcd leaves the header of a nested Txn empty
	if kind != etcdwire.Txn {
		revision = x.revision + min(x.changes, 1)
	}
	x.out = etcdwire.WrapResponse(x.out, start, kind, revision)
}

func (x *execution) put(op *etcdwire.Op) {
	if op.PrevKV && !x.quiet {
		x.appendKeyValues(op.Key, nil, 2)
	}
	x.changes++
	if x.replaying {
		return
	}
	db := x.store.db
	kv := etcdwire.KeyValue{Key: op.Key, Value: op.Value, Packed: op.Packed, Lease: op.Lease, Create: x.revision + 1, Mod: x.revision + 1, Version: 1}
	if old := db.Latest(op.Key); old != nil {
		kv.Create, kv.Version = old.Create(), old.Version()+1
	}
	if op.IgnoreValue || op.IgnoreLease {
		// The key was there when the request began, though the request may have deleted it since.
		old := x.reader.Get(op.Key, mvcc.At(x.revision))
		if op.IgnoreValue {
			kv.Value, kv.Packed = old.KeyValue().Value, old.Packed()
			x.work += old.Size()
		}
		if op.IgnoreLease {
			kv.Lease = old.Lease()
		}
	}
	db.Write(&kv)
}

func (x *execution) deleteRange(op *etcdwire.Op) {
	if op.PrevKV && !x.quiet {
		x.appendKeyValues(op.Key, op.End, 3)
	}
	var deleted int64
	switch db := x.store.db; {
	case x.replaying:
		deleted = x.count(op.Key, op.End, x.view())
	case len(op.End) > 0:
		deleted = db.DeleteRange(etcdwire.KeyRange(op.Key, op.End), x.revision+1)
	case db.Latest(op.Key) != nil:
		db.Write(&etcdwire.KeyValue{Key: op.Key, Mod: x.revision + 1})
		deleted = 1
	}
	x.changes += deleted
	x.out = etcdwire.AppendInt(x.out, 2, deleted)
}

func (x *execution) appendKeyValues(key, end []byte, field byte) {
	x.scan(key, end, x.view(), func(v *mvcc.Version) bool {
		kv := v.KeyValue()
		x.fitToAsker(&x.plain[0], &kv)
		x.out = kv.Append(x.out, field)
		return true
	})
}
