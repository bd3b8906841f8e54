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

// Bytes returns the size of the backlog.
func (b Backlog) Bytes() int {
	b.t.mu.Lock()
	defer b.t.unlock()
	if s := b.t.streams[b.id]; s != nil {
		return s.unsentBytes
	}
	return 0
}

// Drop fails the call for not being read, and frees its backlog.
func (b Backlog) Drop() {
	b.t.mu.Lock()
	defer b.t.unlock()
	if s := b.t.streams[b.id]; s != nil {
		s.exchange.abortLocked(statusNotRead)
	}
}
