package rpc

import (
	"context"
	"io"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/status"
)

// ClientStream is the client's side of a streaming call. It has no goroutine,
// and holds about a megabyte of messages for a caller that stops receiving.
type ClientStream struct {
	duplex
	spares       [][]byte // from Reuse
	stopWatching func() bool
	ended        chan struct{}
	each         func(message []byte) // set by Each, under t.mu
}

// NewStream begins a streaming call, which is canceled when ctx ends.
func (c *Conn) NewStream(ctx context.Context, method string) (*ClientStream, error) {
	c.t.mu.Lock()
	defer c.t.unlock()
	id, err := c.beginLocked(method, 0)
	if err != nil {
		return nil, err
	}
	s := &ClientStream{ended: make(chan struct{})}
	s.openLocked(&c.t, id, s)
	s.stopWatching = s.abortWith(ctx)
	return s, nil
}

// Widen lets the server be as far ahead on this stream as on the whole
// connection, which is as far as grpc-go's client lets it on a busy one.
func (s *ClientStream) Widen() {
	s.t.mu.Lock()
	defer s.t.unlock()
	if !s.closed && !s.wide {
		s.wide = true
		s.t.wordsFrameLocked(http2.FrameWindowUpdate, s.id, connWindow-streamWindow)
	}
}

// Send sends the concatenation of parts as one message. It blocks while the
// server is not reading. The parts may be reused on return.
func (s *ClientStream) Send(parts ...[]byte) error {
	s.sending.Lock()
	defer s.sending.Unlock()
	s.t.mu.Lock()
	defer s.t.unlock()
	if s.lastMessage {
		return io.ErrClosedPipe
	}
	return s.sendLocked(parts)
}

// CloseSend tells the server that no more messages follow.
func (s *ClientStream) CloseSend() {
	s.sending.Lock()
	defer s.sending.Unlock()
	s.t.mu.Lock()
	defer s.t.unlock()
	if !s.closed && !s.lastMessage {
		s.lastMessage = true
		s.dataFrameLocked(0, true)
	}
}

// Each takes the place of Recv. It calls each for the messages that have come, and
// then for later ones on the goroutine that reads the connection, so each must not block.
func (s *ClientStream) Each(each func(message []byte)) {
	for {
		s.t.mu.Lock()
		message, ok, _ := s.takeLocked()
		if !ok {
			s.each = each
		}
		s.t.unlock()
		if !ok {
			return
		}
		each(message)
	}
}

// Wait is for a stream that has an Each. It returns once the stream has closed, with the error that Recv would.
func (s *ClientStream) Wait() error {
	<-s.ended
	return s.endErrorLocked() // which no longer changes
}

// Reuse takes back a message that Recv returned, and receives a later one into its memory.
func (s *ClientStream) Reuse(message []byte) {
	const maxSpares = 8
	s.t.mu.Lock()
	defer s.t.unlock()
	if s.prefixFilled == 0 { // this one is still in the cache
		message, s.message = s.message, message[:0]
	}
	if message != nil && len(s.spares) < maxSpares {
		s.spares = append(s.spares, message[:0])
	}
}

func (s *ClientStream) messageLocked(message []byte) {
	if last := len(s.spares) - 1; last >= 0 {
		s.message, s.spares = s.spares[last], s.spares[:last]
	}
	if s.duplex.messageLocked(message); s.each != nil && len(s.inbox) == 1 {
		s.t.notifyLocked(&s.stream)
	}
}

func (s *ClientStream) notify() { s.Each(s.each) }

// Close cancels the stream, unless it has ended.
func (s *ClientStream) Close() {
	s.t.mu.Lock()
	defer s.t.unlock()
	s.abortLocked(statusCanceled)
}

func (s *ClientStream) endedLocked() { s.abortLocked(statusNoTrailer) }

func (s *ClientStream) abortLocked(why *status.Status) { s.resetLocked(http2.ErrCodeCancel, why) }

func (s *ClientStream) closedLocked(why *status.Status) {
	s.stopWatching()
	s.duplex.closedLocked(why)
	close(s.ended)
}
