package admission

import (
	"hash/maphash"
	"sync"
	"time"

	"keyspace/internal/etcdwire"
)

// A tenant's requests fall into flows by kind, so that a flood of one kind does not shed the others.
// Its deletes are at 1: see Classify.
const (
	renewalFlow = 2
	costlyFlow  = 4
)

// RenewalBytes bounds the request of a renewal.
const RenewalBytes = 2 << 10

// ForRenewal returns the ticket of a small update of a critical key that exists.
func (t Ticket) ForRenewal() Ticket {
	t.Flow += renewalFlow
	return t
}

// Costly returns the ticket of a request that its shard has priced at so much more work.
// It leaves the levels that have room set aside.
func (t Ticket) Costly(work int) Ticket {
	return Ticket{Level: max(t.Level, High), Flow: t.Flow + costlyFlow, Cost: t.Cost + work}
}

// IsRenewal reports whether a request of the given size, with the ticket that the rules gave it, is a renewal.
func IsRenewal(t Ticket, r *etcdwire.Request, size int) bool {
	return t.Level == Critical && size <= RenewalBytes && r.Swaps()
}

// Renewals lets each key have one renewal a second. Further swaps of it go with its tenant's other
// writes, so that an agent in a tight loop does not shed the other nodes' renewals. It is safe for concurrent use.
type Renewals struct {
	mu    sync.Mutex
	seed  maphash.Seed
	since time.Time
	seen  map[uint64]struct{}
}

// Due reports whether this is the key's first renewal in the present second.
func (r *Renewals) Due(now time.Time, key []byte) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.seen == nil {
		r.seed, r.seen = maphash.MakeSeed(), map[uint64]struct{}{}
	}
	if now.Sub(r.since) >= time.Second {
		r.since = now
		clear(r.seen)
	}
	before := len(r.seen)
	r.seen[maphash.Bytes(r.seed, key)] = struct{}{}
	return len(r.seen) > before
}
