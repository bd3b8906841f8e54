package tlsio

import (
	"net"
	"os"
	"sync"
)

const scoopBytes = 64 << 10

var scoops = sync.Pool{New: func() any { return new([scoopBytes]byte) }}

// Read returns all the records that have been taken from the socket, as far as they fit. crypto/tls returns one at a time,
// and a caller that answers each read would then make a system call for each.
func (c *Conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.socket.dry = true
	for more := err; more == nil && n < len(p); {
		var m int
		m, more = c.Conn.Read(p[n:]) // crypto/tls keeps a real error for the next call
		n += m
	}
	c.socket.dry = false
	return n, err
}

// A promptSocket can be read without waiting.
type promptSocket interface{ ReadArrived(p []byte) int }

// A scooper lies between TLS, which asks for about a record at a time, and the socket. It reads a busy socket
// into a large buffer. It holds that only while there are bytes in it, so an idle connection has none.
type scooper struct {
	net.Conn
	dry    bool // the socket is not to be read
	busy   bool // it had all that TLS asked for, when it was last read
	scoop  *[scoopBytes]byte
	unread []byte
}

func (s *scooper) Read(p []byte) (n int, err error) {
	if prompt, ok := s.Conn.(promptSocket); ok && s.busy && !s.dry && s.scoop == nil {
		s.scoop = scoops.Get().(*[scoopBytes]byte)
		s.unread = s.scoop[:prompt.ReadArrived(s.scoop[:])]
		s.busy = len(s.unread) >= len(p)
	}
	n = copy(p, s.unread)
	if s.unread = s.unread[n:]; len(s.unread) == 0 && s.scoop != nil {
		scoops.Put(s.scoop)
		s.scoop, s.unread = nil, nil
	}
	switch {
	case n > 0:
	case s.dry:
		err = os.ErrDeadlineExceeded // which leaves a tls.Conn readable
	default:
		n, err = s.Conn.Read(p)
		s.busy = n == len(p)
	}
	return n, err
}
