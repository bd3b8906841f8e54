package simulation

import (
	"time"

	"example.com/keyspace.git/internal/wire/link"
)

// A stream is one direction of a connection between a router and a replica. Like TCP it delivers
// frames once and in order, however late. So what the network does to a message delays all behind it.
type stream struct {
	*world
	route
	deliver func([]frame)

	queued, flushed []frame
	moving          bool
	stalledUntil    time.Duration // as by a lost packet
	closed          bool          // its sender adds nothing more. What it had sent may still arrive
	hungUp          bool          // its sender has seen the far end close
}

type frame struct {
	kind    link.Kind
	payload []byte
}

func (s *stream) Queue(kind link.Kind, payload func([]byte) []byte) {
	if !s.closed {
		s.queued = append(s.queued, frame{kind, payload(nil)})
	}
}

func (s *stream) Flush() {
	s.flushed, s.queued = append(s.flushed, s.queued...), nil
	s.move()
}

func (s *stream) HungUp() bool { return s.hungUp }

func (s *stream) move() {
	if s.moving || len(s.flushed) == 0 {
		return
	}
	n, frames := &s.network, s.flushed
	s.moving, s.flushed = true, nil
	var send func()
	send = func() {
		if n.cuts[s.route] != nil || s.now < s.stalledUntil || s.chance(n.loss) {
			s.after(s.between(10*time.Millisecond, 200*time.Millisecond), send)
			return
		}
		s.after(n.delay(), func() {
			s.moving = false
			s.deliver(frames)
			s.move()
		})
	}
	send()
}
