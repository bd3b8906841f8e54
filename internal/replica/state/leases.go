package state

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// A lease is a TTL lease that was granted here, or a part of one that another shard granted.
type lease struct {
	id        int64
	serial    uint64        // the home's number for this grant
	ttl       int64         // seconds; 0 in an untimed part
	deadline  time.Duration // on the shard's clock; 0 in an untimed part, and in a part that has ended during a load
	granter   int64         // stands for the identity of its client, or is 0
	date      int64         // shardapi.LeaseFacts.After
	listed    uint64        // one more than the last epoch in which all its parts were known to be listed, or 0
	number    uint64        // of a part
	grantedAt int64         // of a part: the date that its lease has at home, or 0
	listedAt  uint64        // of a part: shardapi.LeaseFacts.ListedAt
	home      string        // of a part, unless it is untimed
	// closed hides it from clients and stripes. A part is closed until it is listed, and a lease that has ended until its parts have.
	closed      bool
	unrenewable bool // see unrenewable.go
}

func (l lease) untimed() bool { return l.ttl == 0 }
func (l lease) isPart() bool  { return l.untimed() || l.home != "" }

// awaitsParts reports whether a lease's time is up, and it is kept only for its list of parts. A restore shifts its deadline a little.
func (l lease) awaitsParts() bool { return l.closed && !l.isPart() && l.deadline > math.MaxInt64/2 }

// leases are a shard's TTL leases. Every key's lease is among them and open, unless a fence spares the key (spared.go).
// One ends only at its deadline or on an order, and no renewal moves a deadline below what a client was promised.
//
// leaseops.go runs clients' commands, leaseparts.go the steps between shards, and leasesformer.go earlier releases' entries.
type leases struct {
	*keys
	guard    *guard
	ordering *ordering

	leaseTables
	byDeadline              *btree.BTreeG[expiry] // without the untimed parts, and a stripe's leases
	partCount, untimedCount int
	awaitingParts           *btree.BTreeG[int64]
	settled                 []chan struct{} // of the intents that the change under way has dropped
	began                   func(lease)     // unless nil, is told of each ID that opens
}

// leaseTables are what a snapshot holds of leases. It can copy the trees at no cost.
type leaseTables struct {
	byID       leaseIndex
	parts      *btree.BTreeG[shardapi.LeasePart] // that other shards hold, by ID and shard
	numbered   []numberSpan                      // of the parts that this shard has made
	expired    expiredParts
	seals      map[int64]int64  // their numbers, by lease ID: see leaseseals.go
	intents    map[int64]intent // by lease ID: see leaseintents.go
	lastSerial uint64
	lost       []shardapi.LostDates
	former     formerLeases
}

func newTree[T any](compare func(a, b T) int) *btree.BTreeG[T] {
	return btree.NewBTreeGOptions(func(a, b T) bool { return compare(a, b) < 0 }, btree.Options{NoLocks: true})
}

func newLeases(k *keys, g *guard, o *ordering) leases {
	ls := leases{keys: k, guard: g, ordering: o}
	ls.byID = newLeaseIndex()
	ls.byDeadline = newTree(func(a, b expiry) int { return cmp.Or(cmp.Compare(a.deadline, b.deadline), cmp.Compare(a.id, b.id)) })
	ls.parts = newTree(func(a, b shardapi.LeasePart) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.Shard, b.Shard))
	})
	ls.expired, ls.seals, ls.former.endedSet = expiredParts{}, map[int64]int64{}, map[grantID]bool{}
	ls.awaitingParts, ls.intents = newTree(cmp.Compare[int64]), map[int64]intent{}
	return ls
}

type expiry struct {
	deadline time.Duration
	id       int64
}

// find returns a lease, open or closed.
func (ls *leases) find(id int64) (lease, bool) { return ls.byID.Get(id) }

// get returns a lease that keys may have.
func (ls *leases) get(id int64) (lease, bool) {
	if l, ok := ls.find(id); ok && !l.closed {
		return l, true
	}
	return lease{}, false
}

// own returns a lease that was granted here, and has not ended.
func (ls *leases) own(id int64) (lease, bool) {
	l, ok := ls.get(id)
	return l, ok && !l.isPart()
}

func (ls *leases) set(l lease) {
	old, existed := ls.byID.Set(l)
	if existed {
		ls.unindex(old)
	}
	if l.isPart() {
		ls.partCount++
	} else if l.awaitsParts() {
		ls.awaitingParts.Set(l.id)
	}
	if l.untimed() {
		ls.untimedCount++
	} else if !l.isTold() {
		ls.byDeadline.Set(expiry{l.deadline, l.id})
	}
	if !existed || old.closed != l.closed || old.told() != l.told() {
		ls.ordering.touchLease(l.id)
	}
	if (!existed || old.closed) && !l.closed && ls.began != nil {
		ls.began(l)
	}
}

func (ls *leases) unindex(l lease) {
	if ls.byDeadline.Delete(expiry{l.deadline, l.id}); l.isPart() {
		ls.partCount--
	} else if l.awaitsParts() {
		ls.awaitingParts.Delete(l.id)
	}
	if l.untimed() {
		ls.untimedCount--
	}
}

// remove forgets a lease, and leaves its keys to the caller.
func (ls *leases) remove(id int64) {
	if l, ok := ls.byID.Delete(id); ok {
		ls.ordering.touchLease(id)
		ls.unindex(l)
	}
	delete(ls.seals, id)
	ls.dropIntent(id)
}

// end deletes a lease, and its keys in one revision, and returns their number. Its parts stay listed.
func (ls *leases) end(l lease) int64 { return ls.endAtOnce(l, false, "") }

// endAtOnce is end with the choices of shardapi.AtOnceField and ExceptField.
func (ls *leases) endAtOnce(l lease, atOnce bool, except shardapi.StripeSet) int64 {
	switch ls.remove(l.id); {
	case l.closed:
		return 0
	case ls.ordering.ledgers != nil:
		if ls.db.HasKeys(l.id) { // from before it had stripes
			ls.db.DeleteLeased(l.id, ls.revision+1)
		}
		ls.ordering.announceLeaseEnd(l.id, atOnce && ls.version >= wholeRevokes, except)
		return 0
	}
	return ls.deleteKeysOf(l.id)
}

func after(now, span time.Duration) time.Duration { return now + min(span, math.MaxInt64-now) }

func (ls *leases) renew(l lease, now time.Duration) {
	l.deadline = now + min(time.Duration(l.ttl)*time.Second, math.MaxInt64-now)
	ls.set(l)
}

// renewAll starts each lease's TTL anew. With keepLonger it leaves one that has more left, as after an import.
func (ls *leases) renewAll(now time.Duration, keepLonger bool) {
	for _, e := range ls.byDeadline.Items() {
		if l, _ := ls.find(e.id); !l.endedInLoad() && (!keepLonger || l.deadline-now < time.Duration(l.ttl)*time.Second) {
			ls.renew(l, now)
		}
	}
}

func (ls *leases) anyDue(now time.Duration) bool {
	e, ok := ls.byDeadline.Min()
	return ok && e.deadline <= now
}

// expire ends the leases that are due, oldest first, until about budget keys have gone. Their parts expire by themselves,
// but late in a shard that has been down, so they stay listed for a Revoke to find.
func (ls *leases) expire(budget int) {
	for budget > 0 && ls.anyDue(ls.clock) {
		e, _ := ls.byDeadline.Min()
		l, _ := ls.find(e.id)
		budget -= 1 + int(ls.end(l))
		if ls.version >= wholeRevokes && !l.isPart() && slices.ContainsFunc(ls.partsOf(l.id), isTimed) {
			l.closed, l.deadline = true, math.MaxInt64
			ls.set(l)
		} else if ls.unlist(l.id); l.isPart() && !l.closed {
			ls.noteExpiry(l)
		}
	}
}

func (ls *leases) noteExpiry(part lease) {
	if ls.version < stopsRenewals {
		ls.expired.add(part.home, expiredPart{part.id, part.serial, part.number, part.grantedAt, part.listedAt})
	}
}

func (ls *leases) exists(id int64) bool {
	if ls.db.HasKeys(id) && !ls.guard.sparesAny() { // the usual case, and the quicker test
		return true
	}
	_, ok := ls.get(id)
	return ok
}
