package state

// QueuedDirectives returns the most that a stripe which is not away has yet to follow.
func (s *Store) QueuedDirectives() (most int) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for i := range s.ordering.ledgers {
		if l := &s.ordering.ledgers[i]; !l.away(s.clock) {
			most = max(most, min(len(l.queue), int(l.issued-l.done)))
		}
	}
	return most
}
