package quota

import (
	"hash/maphash"
	"sync"
	"time"
)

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
