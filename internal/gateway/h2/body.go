package h2

import (
	"cmp"
	"io"
	"net/http"
	"os"
	"time"

	"golang.org/x/net/http2"
)

// inbound is the state of a request's body.
type inbound struct {
	unread []byte
	window int   // what the client may still send
	owed   int64 // of the length that it has stated, or below 0
	ended  bool
}

func (s *Stream) receiveLocked(data []byte, used int, last bool) error {
	in, size := &s.in, int64(len(data))
	switch {
	case in.ended:
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeStreamClosed}
	case used > in.window:
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeFlowControl}
	case in.owed >= 0 && (size > in.owed || last && size < in.owed):
		return malformed(s.id)
	}
	if _, refused := s.taker.(Refusal); !refused {
		in.unread = append(in.unread, data...)
	}
	in.window, in.owed, in.ended = in.window-used, in.owed-size, last
	if s.taker == nil {
		s.resumeLocked()
	} else if last {
		s.conn.arrivals, in.unread = append(s.conn.arrivals, notice{stream: s, arrived: true, body: in.unread}), nil
	}
	return nil
}

// A body reads a stream.
type body struct{ *handler }

func (b body) Read(p []byte) (int, error) {
	c, in := b.conn, &b.in
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		switch free := Window - len(in.unread) - in.window; {
		case b.err != nil || b.readErr != nil:
			return 0, cmp.Or(b.err, b.readErr)
		case free > Window/4 && !in.ended:
			in.window += free
			queued(c.framer.WriteWindowUpdate(b.id, uint32(free)))
			c.out.flush()
		case len(in.unread) > 0:
			n := copy(p, in.unread)
			in.unread = in.unread[n:]
			return n, nil
		case in.ended:
			return 0, io.EOF
		default:
			b.waitLocked()
		}
	}
}

func (b body) waitLocked() {
	if !b.deadline.IsZero() {
		defer time.AfterFunc(time.Until(b.deadline), func() { b.fail(os.ErrDeadlineExceeded) }).Stop()
	}
	b.changed.Wait()
}

func (b body) Close() error {
	b.fail(http.ErrBodyReadAfterClose)
	return nil
}

func (b body) fail(err error) {
	b.conn.mu.Lock()
	defer b.conn.mu.Unlock()
	b.readErr = err
	b.changed.Broadcast()
}

// SetReadDeadline is for http.ResponseController. It holds for later reads of the body.
func (s *handler) SetReadDeadline(deadline time.Time) error {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.deadline = deadline
	return nil
}
