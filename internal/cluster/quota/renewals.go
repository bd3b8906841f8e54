package quota

import (
	"encoding/binary"
	"maps"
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
	// maxRegulars bounds the regular keys, and with leastInterval what they can ask of a shard together.
	maxRegulars = 1 << 17
)

// Renewals tells the swaps that keep nodes alive from a flood that looks the same. It is safe for concurrent use.
//
// Each key has one renewal a second, which stops an agent in a tight loop. That does not stop a flood over many keys.
// So a key whose renewal has succeeded becomes a regular if there is room, and no newer key can take its place.
type Renewals struct {
	epoch time.Time

	mu            sync.Mutex
	seen          map[uint64]struct{}
	regulars      map[uint64]time.Duration // when each last asked
	changed       bool                     // a key has become a regular since the last Save
	second, swept time.Duration            // when those two last forgot any
}

// NewRenewals returns a Renewals that knows no key.
func NewRenewals(now time.Time) *Renewals {
	return &Renewals{epoch: now, seen: map[uint64]struct{}{}, regulars: map[uint64]time.Duration{}}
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
	last, known := r.regulars[hash]
	if known && at-last >= leastInterval {
		r.regulars[hash], interval = at, at-last
	} else if known && due { // a kubelet that fails tries again at once, and keeps its place
		delete(r.regulars, hash)
	}
	return due, interval
}

// Succeeded notes that a swap that was asked for then has changed its key.
func (r *Renewals) Succeeded(asked time.Time, key []byte) {
	hash := xxhash.Sum64(key)
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.regulars) < maxRegulars {
		r.regulars[hash], r.changed = asked.Sub(r.epoch), true
	}
}

// Save returns the regular keys in a form that Load takes, if any has joined them since the last call.
func (r *Renewals) Save() (saved []byte, changed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.changed {
		return nil, false
	}
	r.changed, saved = false, make([]byte, 0, 8*len(r.regulars))
	for hash := range r.regulars {
		saved = binary.LittleEndian.AppendUint64(saved, hash)
	}
	return saved, true
}

// Load takes the saved keys for regulars whose next renewal is due.
func (r *Renewals) Load(saved []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for ; len(saved) >= 8 && len(r.regulars) < maxRegulars; saved = saved[8:] {
		r.regulars[binary.LittleEndian.Uint64(saved)] = -2 * leastInterval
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
		maps.DeleteFunc(r.regulars, func(_ uint64, last time.Duration) bool { return now-last > regularMemory })
	}
}
