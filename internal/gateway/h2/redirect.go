package h2

import "golang.org/x/net/http2"

// Redirect lets a taker that has had Arrived, and has sent nothing, pass on a request with no body. That taker is released.
// The request goes to another taker as if it had just arrived, or to the handler if that is nil.
func (s *Stream) Redirect(head Head, to Taker) {
	c := s.conn
	c.mu.Lock()
	defer c.unlock()
	c.due = append(c.due, notice{stream: s, taker: s.taker, released: true})
	switch {
	case s.err != nil && to == nil:
		delete(c.streams, s.id)
		c.settleLocked()
	case s.err != nil:
		s.taker = to
		s.releaseLocked()
	case to != nil:
		s.taker = to
		c.due = append(c.due, notice{stream: s, arrived: true})
	case s.startHandlerLocked(head, true):
		s.taker = nil
	default:
		s.taker, s.finished = Refusal{}, true // which holds nothing
		c.resetLocked(http2.StreamError{StreamID: s.id, Code: http2.ErrCodeProtocol})
	}
}
