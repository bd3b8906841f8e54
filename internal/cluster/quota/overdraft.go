package quota

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
)

const (
	// A tenant may overdraw by one part in overdraftParts of what it held. After that, so may each of its keys.
	overdraftParts = 8
	// Once the shard is this far over its budget only renewals grow, and by renewalRoom, since a new leader knows no earlier loans.
	mostOverdrawn = 0.25
	renewalRoom   = 32
	// Past mostShared, what is left is for the keys' own room.
	mostShared = (1+mostOverdrawn)/(1+1.0/overdraftParts) - 1

	// An update that changes or adds a timestamp, a counter or a finalizer grows its key by no more than slightGrowth.
	slightGrowth    = 128
	mostKeyOverdraw = 2 * slightGrowth

	leastKeyBytes = 100 // the least that a key counts for in the budget
)

// An overdraft lets the keys of a full shard still be updated and deleted, both of which can grow them: a renewal
// varies by a few bytes, a status changes, and Kubernetes adds a timestamp to an object before it deletes it.
//
// A tenant's updates may add a part of what it held. A flood of growing updates can use that
// up, so each key then has a little room of its own, which no other key can take. A client cannot know how well
// its value will pack, so an update may also be judged by its plain size, while the shard can afford the difference.
type overdraft struct {
	total atomic.Int64 // the sum of the loans' drawn bytes
	open  atomic.Bool  // there are loans

	mu    sync.Mutex
	seed  maphash.Seed
	loans map[uint64]*loan // by tenant
}

type loan struct {
	base, drawn int64
	keyLimits   map[uint64]keyLimit // by the key's hash
}

type keyLimit struct{ packed, plain int64 }

func withOwnRoom(bytes int64) int64 { return bytes + min(bytes/overdraftParts, mostKeyOverdraw) }

// draw reports whether an update may grow its key, in a shard that is over its budget by that part.
func (o *overdraft) draw(g Growth, over float64) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	l := o.loan(g)
	l.base = min(l.base, g.Held)
	o.total.Add(g.Held - l.base - l.drawn)
	l.drawn = g.Held - l.base
	shared := over < mostShared
	if shared && l.drawn+g.Bytes <= l.base/overdraftParts {
		return true
	}
	asPacked := g.Bytes <= slightGrowth && (over < mostOverdrawn || g.Renews)
	asPlain := g.PlainBytes <= slightGrowth && shared && g.ReplacesPlain > 0
	if !asPacked && !asPlain {
		return false
	}
	if l.keyLimits == nil || int64(len(l.keyLimits)) > g.Held/leastKeyBytes { // more limits than the tenant can have keys, so start again
		l.keyLimits = map[uint64]keyLimit{}
	}
	key := maphash.Bytes(o.seed, g.Key)
	limit, known := l.keyLimits[key]
	if !known {
		limit = keyLimit{withOwnRoom(g.Replaces), withOwnRoom(g.ReplacesPlain)}
		if over >= mostOverdrawn {
			limit.packed = min(limit.packed, g.Replaces+renewalRoom)
		}
		l.keyLimits[key] = limit
	}
	return asPacked && g.Replaces+g.Bytes <= limit.packed || asPlain && g.ReplacesPlain+g.PlainBytes <= max(limit.plain, g.ReplacesPlain)
}

func (o *overdraft) loan(g Growth) *loan {
	if o.loans == nil {
		o.seed, o.loans = maphash.MakeSeed(), map[uint64]*loan{}
		o.open.Store(true)
	}
	l := o.loans[g.Tenant]
	if l == nil {
		l = &loan{base: g.Held}
		o.loans[g.Tenant] = l
	}
	return l
}

// paidFor notes growth that the budget itself had room for.
func (o *overdraft) paidFor(g Growth) {
	if !o.open.Load() {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if l := o.loans[g.Tenant]; l != nil {
		l.base += g.Bytes
		delete(l.keyLimits, maphash.Bytes(o.seed, g.Key))
	}
}

// settle ends all loans, once the shard is no longer full.
func (o *overdraft) settle() {
	if o.open.Load() {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.loans = nil
		o.open.Store(false)
		o.total.Store(0)
	}
}
