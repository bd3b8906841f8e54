package state

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/replica/state/mvcc"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// Work is counted as the number of bytes that cost as much to handle. No write's outcome depends on it.
const (
	visitWork  = 32   // of looking at a key
	rangeWork  = 1024 // of finding where a range begins and ends
	changeWork = 512  // of each change that a command makes after its first

	fewOps = 4 // as many as kube-apiserver puts in a Txn, and the Txn itself

	// CheapReadWork takes about one step of a read.
	CheapReadWork = 64 << 10
	// mostTxnWork, which takes a few seconds, ends a read-only Txn. Any other read makes one pass at most.
	mostTxnWork = 4 << 30
)

// takeWork returns the work since its last call, given the bytes of reply and the changes that came of it.
func (x *execution) takeWork(replyBytes int, changes int64) int {
	work := x.work + visitWork*x.reader.Visited + changeWork*max(changes-1, 0)
	x.work, x.reader.Visited = 0, 0
	return int(work) + replyBytes
}

// stopIfOverpriced ends a read that has taken more work than it may.
func (x *execution) stopIfOverpriced() {
	switch work := x.work + visitWork*x.reader.Visited; {
	case x.mostWork > 0 && work > x.mostWork:
		x.giveUp(shardapi.Underpriced)
	case x.repeats && work > mostTxnWork:
		x.giveUp(shardapi.TooMuchWork)
	}
}

func (x *execution) giveUp(why shardapi.Code) {
	x.gaveUp = why
	x.reader.Stop()
}

// examine returns a value that is to be compared, and counts the work.
func (x *execution) examine(v *mvcc.Version) []byte {
	v.Verify()
	value := x.value(v)
	x.work += int64(len(value))
	x.reader.Copied(len(value))
	return value
}

// declines ends a read before it begins, if its work is limited and it would scan many keys.
func (x *execution) declines() bool {
	if x.mostWork == 0 {
		return false
	}
	work := x.scanWork(x.request)
	for i := range x.request.Ops {
		if op := &x.request.Ops[i]; x.pricesValues && op.Kind == etcdwire.Range && (len(x.request.Ops) > 1 || op.Limit == 1 || x.store.tenants.large.mayHave(op.Key)) && !op.CountOnly {
			work += x.replyWork(op)
		}
	}
	if work > CheapReadWork {
		x.work, x.gaveUp = work, shardapi.Underpriced
	}
	return work > CheapReadWork
}

// declinesWideRange ends a list that was sent as a small read, in the hope that it has few keys, unless it has.
func (x *execution) declinesWideRange(op *etcdwire.Op) bool {
	if x.mostWork == 0 || !x.pricesValues || len(op.End) == 0 || op.CountOnly || op.Limit == 1 {
		return false
	}
	work := x.replyWork(op)
	if work > CheapReadWork {
		x.work, x.gaveUp = work, shardapi.Underpriced
	}
	return work > CheapReadWork
}

// scanWork returns the work of the ranges that are gone through whole, whatever their limits, and of the values that are compared.
func (x *execution) scanWork(r *etcdwire.Request) (work int64) {
	scan := func(key, end []byte) {
		if len(end) > 0 {
			work += rangeWork + visitWork*x.count(key, end, mvcc.At(x.revision))
		}
	}
	for i := range r.Compares {
		c := &r.Compares[i]
		if scan(c.Key, c.End); c.Target == pb.Compare_VALUE { // which may have to be unpacked
			work += x.replyWork(&etcdwire.Op{Key: c.Key, End: c.End})
		}
	}
	for i := range r.Ops {
		if op := &r.Ops[i]; op.Kind == etcdwire.Range && !op.CountOnly && (!op.InKeyOrder() || op.Filtered()) {
			if scan(op.Key, op.End); op.SortTarget == pb.RangeRequest_VALUE {
				work += x.replyWork(&etcdwire.Op{Key: op.Key, End: op.End})
			}
		} else if len(op.End) > 0 {
			work += rangeWork
		}
	}
	return work
}

// A Quote is about what a write would take beyond its own bytes, if it ran both branches of each Txn.
type Quote struct {
	Work   int64
	Reply  int64 // of that, the key-values that it would return
	Copied int64 // the bytes that it would store again
}

// Quote estimates a write's extra cost. For an ordinary write it returns zeros, without waiting for the store's lock.
func (s *Store) Quote(r *etcdwire.Request) (q Quote) {
	for i := range r.Ops {
		if r.Ops[i].Kind == etcdwire.Put && len(r.Ops) > fewOps {
			q.Work += changeWork
		}
	}
	if !s.mayBeCostly(r) {
		return q
	}
	x := s.beginRead(nil)
	defer x.endRead()
	if s.closed {
		return q
	}
	q.Work += x.scanWork(r)
	for i := range r.Ops {
		op := &r.Ops[i]
		if op.Kind == etcdwire.Range && !op.CountOnly || op.PrevKV {
			q.Reply += x.replyWork(op)
		}
		if op.Revision > 0 && len(op.End) > 0 {
			// What it would find is too costly to find out: any key that is held, and the history too.
			q.Work += visitWork * (s.db.Keys + s.db.HistoryBytes/KeyOverheadBytes)
		}
		if op.Kind == etcdwire.Delete {
			q.Work += changeWork * x.count(op.Key, op.End, mvcc.At(x.revision))
		}
		if op.IgnoreValue {
			if v := x.reader.Get(op.Key, mvcc.At(x.revision)); v != nil {
				q.Copied += heldBytes(v)
				q.Work += v.PlainSize() // however well it is packed, its watchers get all of it
			}
		}
	}
	q.Work += q.Reply
	return q
}

func (s *Store) mayBeCostly(r *etcdwire.Request) bool {
	for i := range r.Compares {
		if c := &r.Compares[i]; len(c.End) > 0 || c.Target == pb.Compare_VALUE && (len(r.Compares) > fewOps || s.tenants.large.mayHave(c.Key)) {
			return true
		}
	}
	for i := range r.Ops {
		op := &r.Ops[i]
		if len(op.End) > 0 || op.IgnoreValue || (op.Kind == etcdwire.Range || op.PrevKV) && (len(r.Ops) > fewOps || s.tenants.large.mayHave(op.Key)) {
			return true
		}
	}
	return false
}

// replyWork judges an operation's key-values by its first few, and by the shard's mean if that is more.
func (x *execution) replyWork(op *etcdwire.Op) (work int64) {
	const sampled = 32
	view := mvcc.At(x.revision)
	items, seen := min(x.count(op.Key, op.End, view), limitOf(op)), int64(0)
	x.scan(op.Key, op.End, view, func(v *mvcc.Version) bool {
		seen, work = seen+1, work+visitWork+replySize(op, v)
		return seen < min(items, sampled)
	})
	if x.store.closed || seen == 0 {
		return 0
	}
	each := work / seen
	if !op.KeysOnly {
		each = max(each, x.store.db.LiveBytes/max(x.store.db.Keys, 1))
	}
	return work + (items-seen)*each
}

// RetiredIn returns about the bytes of history that writes have made in so much of the latest time, as far as it is served.
func (s *Store) RetiredIn(latest time.Duration) int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, t := range []*timeline{&s.compactedTimeline, &s.timeline} {
		from := t.writtenBy(s.clock - latest)
		if t != &s.timeline {
			from = max(from, s.oldestServed())
		}
		if i := t.periodOf(from + 1); i < len(t.periods) {
			return s.timeline.retired - t.periods[i].retiredFrom
		}
	}
	return 0
}

// largeKeys counts, by their hashes, the keys whose values are costly to send.
type largeKeys struct {
	seed   maphash.Seed
	counts [1 << 13]atomic.Int32
}

func (l *largeKeys) slot(key []byte) *atomic.Int32 {
	return &l.counts[maphash.Bytes(l.seed, key)%uint64(len(l.counts))]
}

func (l *largeKeys) count(v *mvcc.Version, change int32) {
	if v != nil && v.PlainSize() >= shardapi.CostlyWork {
		l.slot(v.Key()).Add(change)
	}
}

func (l *largeKeys) mayHave(key []byte) bool { return l.slot(key).Load() > 0 }
