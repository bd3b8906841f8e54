package rpc

import (
	"context"

	"google.golang.org/grpc/status"
)

// Stream is the server's side of a streaming call. Its methods are safe for
// concurrent use, and fail once it has ended.
type Stream struct {
	duplex
	request
	ctx    context.Context
	cancel context.CancelFunc
}

func openStreamLocked(r request, id uint32, handle func(*Stream) error) *stream {
	s := &Stream{request: r}
	s.ctx, s.cancel = r.newContext()
	s.openLocked(&r.conn.t, id, s)
	s.accountLocked(streamOverheadBytes)
	if !r.deadline.IsZero() {
		s.abortWith(s.ctx)
	}
	r.conn.running.Add(1)
	go func() {
		if err := handle(s); s.pull == nil {
			s.End(err)
		}
	}()
	return &s.stream
}

// Context ends with the stream.
func (s *Stream) Context() context.Context { return s.ctx }

// Recv returns the next message, which the caller owns. After the last it
// returns io.EOF if the client finished cleanly, and a status error if not.
func (s *Stream) Recv() ([]byte, error) {
	message, err := s.duplex.Recv()
	if err != nil {
		return nil, err
	}
	return s.inflateReceived(message)
}

// Send sends the concatenation of parts as one message. It blocks while the
// client is not reading, and keeps no copy meanwhile. The parts may be reused on return.
func (s *Stream) Send(parts ...[]byte) error {
	s.sending.Lock()
	defer s.sending.Unlock()
	s.t.mu.Lock()
	defer s.t.unlock()
	s.conn.respondLocked(&s.stream)
	return s.sendLocked(parts)
}

// Charge counts memory that the handler holds, until it returns or charges a negative amount.
// It reports false if the connection now holds more than it may.
func (s *Stream) Charge(bytes int) bool {
	s.t.mu.Lock()
	defer s.t.unlock()
	s.accountLocked(bytes)
	return s.t.takesRequestsLocked()
}

// Abort ends the stream with a failure, ahead of its handler. Sends and receives under way return.
func (s *Stream) Abort(failure error) {
	s.t.mu.Lock()
	defer s.t.unlock()
	s.abortLocked(status.Convert(failure))
}

// End gives the client the handler's result. A handler calls it, once, only if it has detached the stream.
func (s *Stream) End(err error) {
	defer s.conn.running.Done()
	st, ok := status.FromError(err)
	if !ok {
		st = status.FromContextError(err)
	}
	s.t.mu.Lock()
	defer s.t.unlock()
	if st == nil && s.unsentBytes > 0 {
		st = statusTruncated // The handler left another goroutine in Send.
	}
	s.conn.finishLocked(&s.stream, st, 0)
	s.conn.retireLocked(&s.stream)
}

func (s *Stream) endedLocked() {
	s.changed.Broadcast()
	s.wakeLocked()
}

func (s *Stream) abortLocked(why *status.Status) { s.conn.finishLocked(&s.stream, why, 0) }

func (s *Stream) closedLocked(why *status.Status) {
	s.cancel()
	if s.duplex.closedLocked(why); s.pull != nil {
		go s.pull.onClosed()
	}
}
