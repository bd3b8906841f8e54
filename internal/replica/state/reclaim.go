package state

// Budgets for freeing memory are in microseconds, each of which frees two versions.
const (
	leastReclaim = 32
	// The writer puts off this much before it waits for detached reads.
	mostReclaimOwed = 2048
)

// reclaim frees memory, now or with a later entry, and reports whether more is to be freed.
//
// A compaction lets go of a second's writes or more at once. To free them as fast as the budget
// allows would slow every entry meanwhile, so a busy store frees only an eighth more than it writes.
func (s *Store) reclaim(budget int, busy bool) bool {
	w := &s.writer
	if busy {
		budget = min(budget, leastReclaim+int(s.db.Written()-w.written)*9/16)
	}
	w.written = s.db.Written()
	if !s.db.Reclaimable(s.pins.horizon(s.oldestInGrace())) {
		return false
	}
	if w.reclaimOwed += budget; w.reclaimOwed >= mostReclaimOwed {
		s.db.Hurry(s.history.Lock)
	} else if !s.history.TryLock() {
		return true
	}
	defer s.history.Unlock()
	defer s.freezeLocked()
	budget, w.reclaimOwed = w.reclaimOwed, 0
	return s.db.Reclaim(s.pins.horizon(s.oldestInGrace()), budget) // a detached read may have added a pin
}
