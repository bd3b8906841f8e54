package rpc

// A Backlog is what a client has yet to take of one call's replies. It may be used after the call has ended.
type Backlog struct {
	t  *transport
	id uint32
}

// Backlog must be called before the call is answered.
func (c *Call) Backlog() Backlog { return Backlog{c.t, c.id} }

// Backlog is that of the message that is being sent.
func (s *Stream) Backlog() Backlog { return Backlog{s.t, s.id} }

// A Progress equals an earlier one of its backlog only if the client has not read meanwhile. The zero Progress is that of no backlog.
type Progress struct {
	unsentBytes int
	// connBytes is what its connection has sent, unless its own window is shut. Among many replies, one's turn is long in coming.
	connBytes int64
}

// Progress returns where the backlog stands.
func (b Backlog) Progress() Progress {
	b.t.mu.Lock()
	defer b.t.unlock()
	if s := b.t.streams.get(b.id); s != nil {
		return s.progressLocked()
	}
	return Progress{}
}

func (s *stream) progressLocked() Progress {
	if s.unsentBytes > 0 && s.sendWindowLocked() > 0 {
		return Progress{s.unsentBytes, s.t.sentDataBytes}
	}
	return Progress{unsentBytes: s.unsentBytes}
}

// Drop fails the call for not being read, and frees its backlog.
func (b Backlog) Drop() {
	b.t.mu.Lock()
	defer b.t.unlock()
	if s := b.t.streams.get(b.id); s != nil {
		s.exchange.abortLocked(statusNotRead)
	}
}
