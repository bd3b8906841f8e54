package state

// QueuedDirectives returns the most that an ordering group keeps for a stripe that is not away.
func (s *Store) QueuedDirectives() (most int) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for i := range s.ordering.ledgers {
		if l := &s.ordering.ledgers[i]; !l.away(s.clock) {
			most = max(most, len(l.queue))
		}
	}
	return most
}
