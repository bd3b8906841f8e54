package rpc

// Detach lets a handler return and leave its stream open until End, so that an
// idle stream costs no goroutine. From now on changed is called, on a goroutine of
// its own, whenever TryRecv gains something to report, and when the stream closes.
func (s *Stream) Detach(changed func()) {
	s.t.mu.Lock()
	defer s.t.unlock()
	s.onChange = changed
}

func (s *Stream) reportChangeLocked() {
	if s.onChange != nil {
		go s.onChange()
	}
}

func (s *Stream) messageLocked(message []byte) {
	if s.duplex.messageLocked(message); len(s.inbox) == 1 {
		s.reportChangeLocked()
	}
}

// TryRecv is Recv, but reports false, with no error, where that would wait.
func (s *Stream) TryRecv() (message []byte, ok bool, err error) {
	s.t.mu.Lock()
	message, ok, err = s.takeLocked()
	s.t.unlock()
	if ok {
		message, err = s.inflateReceived(message)
	}
	return message, ok && err == nil, err
}

// TrySend sends a message if it can without waiting. If it reports false, it has sent none of it.
func (s *Stream) TrySend(parts ...[]byte) bool {
	s.t.mu.Lock()
	defer s.t.unlock()
	s.conn.respondLocked(&s.stream)
	return !s.closed && s.unsentBytes == 0 && s.trySendLocked(Size(parts), parts)
}
