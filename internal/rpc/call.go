package rpc

import (
	"bytes"
	"context"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// Call is one unary request. After it is answered it must not be used.
type Call struct {
	stream   grpc.ServerStream
	body     []byte
	answered chan struct{}

	reply      []byte
	failure    *status.Status
	retryAfter time.Duration
}

func serveCall(stream grpc.ServerStream, h func(*Call)) error {
	c := &Call{stream: stream, answered: make(chan struct{})}
	if err := stream.RecvMsg(&c.body); err != nil {
		return err
	}
	h(c)
	<-c.answered
	if c.failure == nil {
		return stream.SendMsg(c.reply)
	}
	if c.retryAfter > 0 {
		ms := (c.retryAfter + time.Millisecond - 1).Milliseconds()
		stream.SetTrailer(metadata.Pairs("retry-after-ms", strconv.FormatInt(ms, 10)))
	}
	return c.failure.Err()
}

// Body returns the request message, which is valid until the call is answered.
func (c *Call) Body() []byte { return c.body }

// Deadline returns the client's deadline, or the zero time if it set none.
func (c *Call) Deadline() time.Time {
	deadline, _ := c.stream.Context().Deadline()
	return deadline
}

// Canceled reports whether the client has given up. The call must still be answered.
func (c *Call) Canceled() bool { return c.stream.Context().Err() != nil }

// Context ends when the client gives up, its deadline passes or the call is answered.
func (c *Call) Context() context.Context { return c.stream.Context() }

// Peer returns the connection that the call came on.
func (c *Call) Peer() *Peer { return peerOf(c.stream.Context()) }

// RequiresLeader reports whether the client sent etcd's "hasleader" header.
func (c *Call) RequiresLeader() bool { return requiresLeader(c.stream.Context()) }

// Reply answers with the concatenation of parts, which it copies. It never blocks.
func (c *Call) Reply(parts ...[]byte) {
	c.reply = bytes.Join(parts, nil)
	close(c.answered)
}

// ReplyOwned is Reply for large messages. The parts must stay unchanged until
// sent, which may be nil and must not block, is called: once, when they have
// been written or dropped.
func (c *Call) ReplyOwned(parts [][]byte, sent func()) {
	c.Reply(parts...)
	if sent != nil {
		sent()
	}
}

// Fail answers with an error. A positive retryAfter goes in the trailer retry-after-ms.
func (c *Call) Fail(st *status.Status, retryAfter time.Duration) {
	c.failure, c.retryAfter = st, retryAfter
	close(c.answered)
}

// Stream is the server's side of a streaming call. One goroutine may receive
// while another sends.
type Stream struct{ stream grpc.ServerStream }

// Recv returns the next message, which the caller owns, or io.EOF once the
// client has finished sending.
func (s *Stream) Recv() ([]byte, error) {
	var message []byte
	err := s.stream.RecvMsg(&message)
	return message, err
}

// Send sends the concatenation of parts as one message. It blocks while the
// client is not reading. The parts may be reused on return.
func (s *Stream) Send(parts ...[]byte) error { return s.stream.SendMsg(bytes.Join(parts, nil)) }

// Context ends with the stream.
func (s *Stream) Context() context.Context { return s.stream.Context() }

// Peer returns the connection that the stream is on.
func (s *Stream) Peer() *Peer { return peerOf(s.stream.Context()) }

// RequiresLeader reports whether the client sent etcd's "hasleader" header.
func (s *Stream) RequiresLeader() bool { return requiresLeader(s.stream.Context()) }

func requiresLeader(ctx context.Context) bool {
	return slices.Contains(metadata.ValueFromIncomingContext(ctx, "hasleader"), "true")
}
