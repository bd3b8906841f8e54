package state

import "example.com/keyspace.git/internal/replica/state/mvcc"

// The simple way to share a store is one lock, which a read takes in steps. But the feed
// copies all that is written, and a snapshot all that is held, and the writer would wait for both.
//
// So there are two. A read that needs only mvcc's History lets go of Store.mu and holds
// Store.history instead, which the writer needs only to free or move memory. That can wait
// for a moment when no read holds it. Whoever takes both takes mu first.

// A hold is a read's share of one of the store's two locks.
type hold struct {
	store    *Store
	detached bool // it holds history, not mu
}

func (h *hold) take() { h.store.mu.RLock() }

// takeDetached returns the store as the writer last left it, without waiting for a write.
func (h *hold) takeDetached() *frozenStore {
	h.store.history.RLock()
	h.detached = true
	return h.store.frozen.Load()
}

func (h *hold) detach() {
	h.takeDetached()
	h.store.mu.RUnlock()
}

func (h *hold) release() {
	if h.detached {
		h.detached = false
		h.store.history.RUnlock()
	} else {
		h.store.mu.RUnlock()
	}
}

// A frozenStore is all that a read of changes needs. The latest one is good under either lock.
type frozenStore struct {
	position
	loading bool
	history mvcc.History
}

func (s *Store) freezeLocked() {
	s.frozen.Store(&frozenStore{s.position, s.moves.guard.Loading, s.db.Frozen()})
}
