package h2

import (
	"net/http"
	"time"

	"golang.org/x/net/http2"
)

// A Taker answers a request from any goroutines, by the methods of its Stream. Neither those nor its own ever wait.
type Taker interface {
	// Arrived gives it the whole body. It must then finish the stream sooner or later, even if the caller has gone.
	Arrived(s *Stream, body []byte)
	// Sent says that the stream holds so many fewer of the bytes that Write was given.
	Sent(bytes int)
	// Gone says, after Arrived, that the answer will reach nobody.
	Gone()
	// Released says that the stream holds nothing any more. It comes once, also if the body never arrives.
	Released()
}

// A Refusal is a Taker that answers with 429. The request's body is not kept, but the answer waits for its end:
// a client that got it sooner would reset the stream, which costs both sides more.
type Refusal struct {
	RetryAfter string
	// Hold delays the answer, unless the connection has a held one already. So they never use up its streams.
	Hold time.Duration
}

// Arrived answers.
func (r Refusal) Arrived(s *Stream, _ []byte) {
	if r.Hold == 0 || s.conn.holding.Swap(true) {
		r.answer(s)
		return
	}
	time.AfterFunc(r.Hold, func() {
		s.conn.holding.Store(false)
		r.answer(s)
	})
}

func (r Refusal) answer(s *Stream) {
	s.Answer(http.StatusTooManyRequests, []Field{{Name: "retry-after", Value: r.RetryAfter}}, nil)
}

// Sent does nothing.
func (Refusal) Sent(int) {}

// Gone does nothing.
func (Refusal) Gone() {}

// Released does nothing.
func (Refusal) Released() {}

// A notice is a call of a Taker that is made when the lock is let go.
type notice struct {
	stream                  *Stream
	taker                   Taker // or nil for the stream's present one
	arrived, gone, released bool
	body                    []byte
	sent                    int
}

// A connection keeps room for fewNotices. A node makes many more only when it opens all its watches.
const fewNotices = 8

// announceLocked makes the arrivals due. They wait for the end of a turn: a request that a bad link has held up is followed
// by its reset, and nothing should be done for it.
func (c *Conn) announceLocked() {
	if len(c.arrivals) > 0 {
		c.socket.DelayAcks()
	}
	for _, n := range c.arrivals {
		if n.stream.err == nil {
			n.stream.announced, c.due = true, append(c.due, n)
		}
	}
	clear(c.arrivals)
	c.arrivals = c.arrivals[:0]
	if cap(c.arrivals) > fewNotices {
		c.arrivals = nil
	}
}

func (c *Conn) unlock() {
	var few [2]notice
	due := append(few[:0], c.due...)
	clear(c.due)
	c.due = c.due[:0]
	if cap(c.due) > fewNotices {
		c.due = nil
	}
	for i := range due {
		if due[i].taker == nil {
			due[i].taker = due[i].stream.taker
		}
	}
	c.mu.Unlock()
	for _, n := range due {
		switch taker := n.taker; {
		case n.arrived:
			taker.Arrived(n.stream, n.body)
		case n.gone:
			taker.Gone()
		case n.released:
			taker.Released()
		default:
			taker.Sent(n.sent)
		}
	}
}

// Answer finishes a stream with a whole answer.
func (s *Stream) Answer(status int, fields []Field, body []byte) {
	if s.Begin(status, fields, len(body) == 0); len(body) > 0 {
		s.Write(body, true)
	}
}

// Begin queues the head of an answer. last finishes the stream.
func (s *Stream) Begin(status int, fields []Field, last bool) {
	s.conn.mu.Lock()
	defer s.conn.unlock()
	if s.err == nil {
		s.conn.out.headers(s.id, last, statusField(status), fields)
	}
	if last {
		s.releaseLocked()
	}
}

// Write queues a part of the body, and keeps a copy of what the caller is not ready for. last finishes the stream.
func (s *Stream) Write(data []byte, last bool) {
	s.conn.mu.Lock()
	defer s.conn.unlock()
	if s.finished = last; len(s.unsent) == 0 {
		data = s.sendLocked(data)
	}
	s.unsent = append(s.unsent, data...)
}

// Flush sends what is queued, as finishing a stream does.
func (s *Stream) Flush() {
	s.conn.mu.Lock()
	defer s.conn.unlock()
	s.conn.out.flush()
}

// Pause has the stream keep what Write is given, until Unpause. It reports false if the stream was paused already.
func (s *Stream) Pause() bool {
	s.conn.mu.Lock()
	defer s.conn.unlock()
	was := s.paused
	s.paused = true
	return !was
}

// Unpause sends what the stream has kept, as far as the caller is ready for it.
func (s *Stream) Unpause() {
	s.conn.mu.Lock()
	defer s.conn.unlock()
	s.paused = false
	if len(s.unsent) > 0 {
		s.unsent = s.sendLocked(s.unsent)
		s.conn.out.flush()
	}
}

// Abort finishes a stream whose answer was cut short.
func (s *Stream) Abort() {
	s.conn.mu.Lock()
	defer s.conn.unlock()
	if s.finished = true; s.err == nil {
		s.conn.resetLocked(http2.StreamError{StreamID: s.id, Code: http2.ErrCodeInternal})
	} else {
		s.releaseLocked()
	}
}

// Truncate drops what has not been sent of the body, and ends it cleanly after a delay. It does nothing if the stream has been released.
func (s *Stream) Truncate(delay time.Duration) {
	s.conn.mu.Lock()
	defer s.conn.unlock()
	if s.conn.streams[s.id] == s {
		s.finished, s.unsent = false, nil
		time.AfterFunc(delay, func() { s.Write(nil, true) })
	}
}

func (s *Stream) sendLocked(data []byte) (rest []byte) {
	c := s.conn
	if s.paused && len(data) > 0 && s.err == nil {
		return data
	}
	if s.err == nil {
		rest = c.sendLocked(s.id, &s.credit, data, s.finished)
	}
	if s.finished && len(rest) == 0 {
		s.releaseLocked()
	} else if !s.finished && len(rest) < len(data) {
		c.due = append(c.due, notice{stream: s, sent: len(data) - len(rest)})
	}
	return rest
}

// abandonLocked tells the taker that its stream has ended early.
func (s *Stream) abandonLocked() {
	if s.unsent = nil; s.finished || !s.announced {
		s.releaseLocked()
	} else {
		s.conn.due = append(s.conn.due, notice{stream: s, gone: true})
	}
}

func (s *Stream) releaseLocked() {
	c := s.conn
	delete(c.streams, s.id)
	c.due = append(c.due, notice{stream: s, released: true})
	c.settleLocked()
}
