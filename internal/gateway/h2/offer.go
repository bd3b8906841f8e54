package h2

import (
	"time"

	"example.com/keyspace.git/internal/gateway/poll"
)

const flushDelay = 50 * time.Millisecond

// Hand gives the rest of an answer to another taker, which gets no Arrived. The present one is released.
// It reports false, and changes nothing, if the stream has ended or still holds bytes that Write was given.
func (s *Stream) Hand(to Taker) bool {
	c := s.conn
	c.mu.Lock()
	defer c.unlock()
	if s.err != nil || s.finished || len(s.unsent) > 0 || c.streams[s.id] != s {
		return false
	}
	c.due = append(c.due, notice{stream: s, taker: s.taker, released: true})
	s.taker = to
	return true
}

// Offer queues as much of a part of the body as the caller is ready for, and keeps no copy of the rest.
// If it has left some, the taker gets Sent(0) when it may be worth offering that again.
func (s *Stream) Offer(data []byte) (taken int) {
	c := s.conn
	c.mu.Lock()
	defer c.unlock()
	if s.err != nil {
		return 0
	}
	rest := c.sendLocked(s.id, &s.credit, data, false)
	s.offering = len(rest) > 0
	return len(data) - len(rest)
}

// FlushSoon is Flush for bytes that can wait flushDelay, and so share a packet with whatever else the connection sends.
func (s *Stream) FlushSoon() {
	c := s.conn
	if !c.flushDue.Swap(true) {
		time.AfterFunc(flushDelay, func() {
			c.flushDue.Store(false)
			s.Flush()
		})
	}
}

// Socket returns that of the stream's connection.
func (s *Stream) Socket() *poll.Socket { return s.conn.socket }
