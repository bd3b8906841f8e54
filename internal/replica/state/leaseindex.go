package state

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"math"
	"slices"

	"github.com/tidwall/btree"
)

// A leaseIndex has leases by ID. A flood's leases have keys in most stripes, so a stripe's are kept small.
type leaseIndex struct{ tree *btree.BTreeG[leaseSlot] }

// A leaseSlot has all that a stripe knows of a lease. Any other lease is in whole, which is never changed.
type leaseSlot struct {
	id, ttl, date int64
	whole         *summedLease
}

// A summedLease has a checksum, taken when it was set.
type summedLease struct {
	lease
	sum uint64
}

var leaseSumSeed = maphash.MakeSeed()

func (l lease) checksum() uint64 { return maphash.Comparable(leaseSumSeed, l) }

// verified panics over a spoilt lease, as mvcc does over a version.
func (l *summedLease) verified() lease {
	if l.checksum() != l.sum {
		panic(fmt.Sprintf("TTL lease %x has been spoilt in memory: test this machine's memory", l.id))
	}
	return l.lease
}

func newLeaseIndex() leaseIndex {
	return leaseIndex{newTree(func(a, b leaseSlot) int { return cmp.Compare(a.id, b.id) })}
}

func (s leaseSlot) lease() lease {
	if s.whole != nil {
		return s.whole.verified()
	}
	return lease{id: s.id, ttl: s.ttl, date: s.date, deadline: math.MaxInt64}
}

// isTold reports whether a lease is as a stripe has it, where it ends only on the ordering group's word.
func (l lease) isTold() bool { return l == leaseSlot{id: l.id, ttl: l.ttl, date: l.date}.lease() }

func leaseIn(s leaseSlot, found bool) (lease, bool) {
	if !found {
		return lease{}, false
	}
	return s.lease(), true
}

func (x leaseIndex) Get(id int64) (lease, bool)    { return leaseIn(x.tree.Get(leaseSlot{id: id})) }
func (x leaseIndex) Delete(id int64) (lease, bool) { return leaseIn(x.tree.Delete(leaseSlot{id: id})) }

// Set returns the lease that it replaces.
func (x leaseIndex) Set(l lease) (lease, bool) {
	s := leaseSlot{id: l.id, ttl: l.ttl, date: l.date}
	if !l.isTold() {
		s.whole = &summedLease{l, l.checksum()}
	}
	return leaseIn(x.tree.Set(s))
}

func (x leaseIndex) Ascend(from int64, yield func(lease) bool) {
	x.tree.Ascend(leaseSlot{id: from}, func(s leaseSlot) bool { return yield(s.lease()) })
}

func (x leaseIndex) Scan(yield func(lease) bool) { x.Ascend(math.MinInt64, yield) }
func (x leaseIndex) Items() []lease              { return slices.Collect(x.Scan) }
func (x leaseIndex) Len() int                    { return x.tree.Len() }
func (x leaseIndex) Copy() leaseIndex            { return leaseIndex{x.tree.Copy()} }

func (x leaseIndex) countUntimed() (n int) {
	for s := range x.tree.Scan {
		if s.ttl == 0 {
			n++
		}
	}
	return n
}
