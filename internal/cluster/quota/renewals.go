package quota

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// A key is regular while its swaps come between leastInterval and regularMemory apart. A node renews every
	// ten seconds, through any of the routers.
	leastInterval = 5 * time.Second
	regularMemory = 5 * time.Minute
	// By learnedAfter most nodes have renewed through each router.
	learnedAfter = 2 * time.Minute
)

// Renewals tells the swaps that keep nodes alive from a flood that looks the same. It is safe for concurrent use.
//
// Each key has one renewal a second, which stops an agent in a tight loop. That does not stop a flood over many keys.
// So a key whose renewal has succeeded becomes a regular if there is room, and no newer key can take its place.
type Renewals struct {
	epoch time.Time

	mu            sync.Mutex
	seen          map[uint64]struct{}
	regulars      regulars
	saved         []byte        // as Save last returned it
	changed       bool          // a key has become a regular since the last Save
	second, swept time.Duration // when those two last forgot any
}

// NewRenewals returns a Renewals that knows no key.
func NewRenewals(now time.Time) *Renewals {
	return &Renewals{epoch: now, seen: map[uint64]struct{}{}, regulars: regulars{places: map[uint64]int32{}}}
}

// Ask notes a swap of a key. It reports whether that is the key's first in the present second, and, if the key is a regular, how long ago it last asked.
func (r *Renewals) Ask(now time.Time, key []byte) (due bool, interval time.Duration) {
	hash, at := xxhash.Sum64(key), now.Sub(r.epoch)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.forgetLocked(at)
	before := len(r.seen)
	r.seen[hash] = struct{}{}
	due = len(r.seen) > before
	if known := r.regulars.find(hash); known != nil && at-known.asked >= leastInterval {
		known.asked, interval = at, at-known.asked
	} else if known != nil && due { // a kubelet that fails tries again at once, and keeps its place
		r.regulars.remove(hash)
	}
	return due, interval
}

// Succeeded notes that a swap that was asked for then has changed its key.
func (r *Renewals) Succeeded(asked time.Time, key []byte) {
	hash := xxhash.Sum64(key)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.regulars.add(regular{hash, asked.Sub(r.epoch)}) {
		r.changed = true
	}
}

// Save returns the regular keys in a form that Load takes, if any has joined them since the last call. They are valid until the next.
func (r *Renewals) Save() (saved []byte, changed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.changed {
		return nil, false
	}
	r.changed, r.saved = false, r.regulars.appendHashes(r.saved[:0])
	return r.saved, true
}

// Load takes the saved keys for regulars whose next renewal is due.
func (r *Renewals) Load(saved []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for ; len(saved) >= 8; saved = saved[8:] {
		r.regulars.add(regular{binary.LittleEndian.Uint64(saved), -2 * leastInterval})
	}
}

// Learning reports whether many nodes may have yet to become regulars.
func (r *Renewals) Learning(now time.Time) bool { return now.Sub(r.epoch) < learnedAfter }

func (r *Renewals) forgetLocked(now time.Duration) {
	if now-r.second >= time.Second {
		r.second = now
		clear(r.seen)
	}
	if now-r.swept >= regularMemory/4 {
		r.swept = now
		r.regulars.removeSilentSince(now - regularMemory)
	}
}
