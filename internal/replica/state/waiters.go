package state

import (
	"math"
	"sync"

	"github.com/tidwall/btree"
)

// waiters holds one channel for each revision that somebody waits to see passed.
type waiters struct {
	mu       sync.Mutex
	reached  int64
	channels btree.Map[int64, chan struct{}]
}

// Changed returns a channel that is closed once the store is past a revision, or is closed itself.
func (s *Store) Changed(revision int64) <-chan struct{} {
	revision = min(revision, math.MaxInt64-1) // so that releaseAll passes it
	w := &s.waiters
	w.mu.Lock()
	defer w.mu.Unlock()
	ch, ok := w.channels.Get(revision)
	if ok {
		return ch
	}
	ch = make(chan struct{})
	if revision < w.reached {
		close(ch)
	} else {
		w.channels.Set(revision, ch)
	}
	return ch
}

func (w *waiters) release(reached int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.reached = max(w.reached, reached)
	for revision, ch, ok := w.channels.Min(); ok && revision < reached; revision, ch, ok = w.channels.Min() {
		close(ch)
		w.channels.Delete(revision)
	}
}

func (w *waiters) releaseAll() { w.release(math.MaxInt64) }
