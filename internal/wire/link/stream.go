package link

import (
	"fmt"
	"io"
)

// Writer returns a writer that sends each write as one frame, at the pace of the receiver.
func (c *Conn) Writer(kind Kind) io.Writer { return streamWriter{c, kind} }

type streamWriter struct {
	conn *Conn
	kind Kind
}

func (w streamWriter) Write(p []byte) (int, error) {
	if err := w.conn.QueuePaced(w.kind, func(b []byte) []byte { return append(b, p...) }); err != nil {
		return 0, err
	}
	w.conn.Flush()
	return len(p), nil
}

// Reader returns a reader of what the peer's Writer sends. The stream must mark
// its own end: a frame of another kind is an error.
func (c *Conn) Reader(kind Kind) io.Reader { return &streamReader{conn: c, kind: kind} }

type streamReader struct {
	conn   *Conn
	kind   Kind
	unread []byte
}

func (r *streamReader) Read(p []byte) (int, error) {
	for len(r.unread) == 0 {
		kind, payload, err := r.conn.Receive()
		if err != nil {
			return 0, err
		}
		if kind != r.kind {
			return 0, fmt.Errorf("%w: kind %d inside a stream", ErrBadFrame, kind)
		}
		r.unread = payload
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}
