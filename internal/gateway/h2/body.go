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
	unread   []byte
	window   int   // what the client may still send
	owed     int64 // of the length that it has stated, or below 0
	ended    bool
	err      error // why no more is read
	deadline time.Time
}

func (s *stream) receiveLocked(data []byte, used int, last bool) error {
	in, size := &s.in, int64(len(data))
	switch {
	case in.ended:
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeStreamClosed}
	case used > in.window:
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeFlowControl}
	case in.owed >= 0 && (size > in.owed || last && size < in.owed):
		return malformed(s.id)
	}
	in.unread, in.window, in.owed, in.ended = append(in.unread, data...), in.window-used, in.owed-size, last
	s.changed.Broadcast()
	return nil
}

// A body reads a stream.
type body struct{ *stream }

func (b body) Read(p []byte) (int, error) {
	c, in := b.conn, &b.in
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		switch free := Window - len(in.unread) - in.window; {
		case b.err != nil || in.err != nil:
			return 0, cmp.Or(b.err, in.err)
		case free > Window/4 && !in.ended:
			in.window += free
			queued(c.framer.WriteWindowUpdate(b.id, uint32(free)))
			c.out.flushLocked()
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
	if !b.in.deadline.IsZero() {
		defer time.AfterFunc(time.Until(b.in.deadline), func() { b.fail(os.ErrDeadlineExceeded) }).Stop()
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
	b.in.err = err
	b.changed.Broadcast()
}

// SetReadDeadline is for http.ResponseController. It holds for later reads of the body.
func (s *stream) SetReadDeadline(deadline time.Time) error {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.in.deadline = deadline
	return nil
}
