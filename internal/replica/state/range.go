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

// keyValueOverhead is about what encoding adds to a key and its value.
const keyValueOverhead = 32

// scan yields the versions of a key or range, named in etcd's convention.
func (x *execution) scan(key, end []byte, view mvcc.View, yield func(*mvcc.Version) bool) {
	if len(end) > 0 {
		x.work += rangeWork
		x.reader.Scan(etcdwire.KeyRange(key, end), view, yield)
	} else if v := x.reader.Get(key, view); v != nil {
		yield(v)
	}
}

func (x *execution) count(key, end []byte, view mvcc.View) int64 {
	switch {
	case len(end) > 0:
		return x.reader.Count(etcdwire.KeyRange(key, end), view)
	case x.reader.Get(key, view) != nil:
		return 1
	}
	return 0
}

func (x *execution) viewOf(op *etcdwire.Op) mvcc.View {
	if op.Revision > 0 {
		return mvcc.At(op.Revision)
	}
	return x.view()
}

func limitOf(op *etcdwire.Op) int64 {
	if op.Limit > 0 {
		return min(op.Limit, math.MaxInt64/4)
	}
	return math.MaxInt64 / 4
}

func passesFilters(op *etcdwire.Op, v *mvcc.Version) bool {
	mod := v.ModRevision()
	return mod >= op.MinMod && (op.MaxMod == 0 || mod <= op.MaxMod) &&
		v.Create() >= op.MinCreate && (op.MaxCreate == 0 || v.Create() <= op.MaxCreate)
}

func replySize(op *etcdwire.Op, v *mvcc.Version) int64 {
	if op.KeysOnly {
		return int64(len(v.Key())) + keyValueOverhead
	}
	return v.PlainSize() + keyValueOverhead
}

// measure returns about the size of the key-values that an operation would
// reply with now, or some size above most if they are larger than that.
// A read's include the values that it must hold to sort by them.
func (x *execution) measure(op *etcdwire.Op, most int64) (size int64) {
	var items, largest int64
	limit := limitOf(op)
	x.scan(op.Key, op.End, x.viewOf(op), func(v *mvcc.Version) bool {
		if !passesFilters(op, v) {
			return true
		}
		own := replySize(op, v)
		if sortsByValue(op) && x != &x.store.writer.run { // a write's entry has the limit for that
			own = v.PlainSize() + keyValueOverhead
		}
		items, size, largest = items+1, size+own, max(largest, own)
		if op.InKeyOrder() {
			return items < limit && size <= most
		}
		size = min(size, min(items, limit)*largest) // the sort may choose any of them
		return size <= most
	})
	return size
}

func keyValueOf(op *etcdwire.Op, v *mvcc.Version) etcdwire.KeyValue {
	if !op.KeysOnly {
		return v.KeyValue()
	}
	kv := v.WithoutValue()
	if op.SortTarget != pb.RangeRequest_VALUE {
		kv.Lease = 0 // etcd answers from its index, which does not know leases
	}
	return kv
}

// encodedSize only decides where a page ends, so it does not read the whole value to verify it.
func encodedSize(op *etcdwire.Op, v *mvcc.Version) int {
	if op.KeysOnly {
		kv := keyValueOf(op, v)
		return kv.FieldSize()
	}
	kv := v.WithoutValue()
	kv.Value, kv.Packed = v.Value(), v.Packed()
	return kv.PlainFieldSize()
}

func (x *execution) appendKeyValue(op *etcdwire.Op, v *mvcc.Version) {
	kv := keyValueOf(op, v)
	x.fitToAsker(&x.plain[0], &kv)
	x.out = kv.Append(x.out, 2)
	x.reader.Copied(len(kv.Key) + len(kv.Value))
}

// cutsAfter finds, without copying a value, where list will cut the pages that follow one. It looks
// at few keys: small values take the client far longer to decode than it takes to fetch their pages in turn.
func (x *execution) cutsAfter(op *etcdwire.Op, page shardapi.Page) (cuts []shardapi.Cut) {
	const mostCuts, mostKeys, mostKeyBytes = 32, 8192, 16 << 10
	if page.Next == nil || op.Filtered() || page.Items > mostKeys/4 {
		return nil
	}
	left, items, size, keyBytes := min(limitOf(op)-page.Items, mostKeys), int64(0), 0, 0
	x.scan(page.Next, op.End, x.viewOf(op), func(v *mvcc.Version) bool {
		own := encodedSize(op, v)
		if items > 0 && size+own > shardapi.PageBytes {
			if keyBytes += len(v.Key()); keyBytes > mostKeyBytes {
				return false
			}
			cuts, items, size = append(cuts, shardapi.Cut{Items: items, Next: bytes.Clone(v.Key())}), 0, 0
		}
		left, items, size = left-1, items+1, size+own
		return left > 0 && len(cuts) < mostCuts
	})
	return cuts
}

// list appends a Range's key-values, and describes them. In key order, it cuts the page at pageBytes, unpacked.
func (x *execution) list(op *etcdwire.Op, pageBytes int, counted bool) (page shardapi.Page) {
	view := x.viewOf(op)
	switch {
	case op.CountOnly:
	case op.InKeyOrder():
		size, limit := 0, limitOf(op)
		x.scan(op.Key, op.End, view, func(v *mvcc.Version) bool {
			switch own := encodedSize(op, v); {
			case !passesFilters(op, v):
			case page.Items == limit:
				page.More = true
			case page.Items > 0 && size+own > pageBytes:
				page.Next = bytes.Clone(v.Key())
			default:
				x.appendKeyValue(op, v)
				page.Items, size = page.Items+1, size+own
			}
			return !page.More && page.Next == nil
		})
	default:
		page = x.listSorted(op, view)
	}
	switch {
	case !counted:
	case op.CountOnly || page.More || page.Next != nil || op.Filtered():
		page.Count = x.count(op.Key, op.End, view)
	default:
		page.Count = page.Items
	}
	return page
}

func (x *execution) rangeInTxn(op *etcdwire.Op) {
	page := x.list(op, math.MaxInt, true)
	if page.More {
		x.out = etcdwire.AppendInt(x.out, 3, 1)
	}
	x.out = etcdwire.AppendInt(x.out, 4, page.Count)
}

// A candidate is a key of a sorted Range, and what it is sorted by.
type candidate struct {
	key, text []byte
	number    int64
}

// candidateOf returns a candidate that is good until the next look at the store.
func (x *execution) candidateOf(target pb.RangeRequest_SortTarget, v *mvcc.Version) candidate {
	c := candidate{key: v.Key()}
	switch target {
	case pb.RangeRequest_KEY:
		c.text = c.key
	case pb.RangeRequest_VALUE:
		c.text = x.examine(v)
	case pb.RangeRequest_VERSION:
		c.number = v.Version()
	case pb.RangeRequest_CREATE:
		c.number = v.Create()
	case pb.RangeRequest_MOD:
		c.number = v.ModRevision()
	}
	return c
}

// listSorted holds little more than the limit's worth of candidates, however large the range.
func (x *execution) listSorted(op *etcdwire.Op, view mvcc.View) (page shardapi.Page) {
	const spareCandidates, spareBytes, sortWork = 1024, 16 << 20, 2048
	limit, unsorted := limitOf(op), 0 // in bytes
	var best []candidate
	compare := func(a, b candidate) int {
		if op.SortOrder == pb.RangeRequest_DESCEND {
			a, b = b, a
		}
		return cmp.Or(cmp.Compare(a.number, b.number), bytes.Compare(a.text, b.text))
	}
	keepBest := func() {
		slices.SortFunc(best, compare)
		if unsorted = 0; int64(len(best)) > limit {
			clear(best[limit:])
			best, page.More = best[:limit], true
		}
	}
	// Given a target but no order, etcd applies the limit, plus one, before it sorts.
	limitFirst := op.SortOrder == pb.RangeRequest_NONE && !op.Filtered()
	x.scan(op.Key, op.End, view, func(v *mvcc.Version) bool {
		if passesFilters(op, v) {
			c := x.candidateOf(op.SortTarget, v)
			if x.reader.Copied(len(c.key)); page.More && compare(c, best[limit-1]) >= 0 {
				return true
			}
			c.key, c.text = bytes.Clone(c.key), bytes.Clone(c.text)
			x.reader.Copied(len(c.key) + sortWork)
			best, unsorted = append(best, c), unsorted+len(c.key)+len(c.text)
			if n := int64(len(best)); n > 2*limit+spareCandidates || n > limit && unsorted > spareBytes && !limitFirst {
				keepBest()
			}
		}
		return !limitFirst || int64(len(best)) <= limit
	})
	x.unlocked(keepBest)
	for _, c := range best {
		if v := x.reader.Get(c.key, view); v != nil {
			x.appendKeyValue(op, v)
		}
	}
	page.Items = int64(len(best))
	return page
}
