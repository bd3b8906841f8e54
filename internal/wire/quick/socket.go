// Package quick has a TCP connection that spares small messages two wake-ups of other threads,
// each of which costs more than the message.
//
// Its system calls, which never block, are made without telling Go's scheduler, whose monitor they would wake.
// And while it is hurried, a Write keeps what the system does not take at once, so any goroutine can afford one.
package quick

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

const (
	// callBytes bounds one system call, since a collection must wait for it to end.
	callBytes = 512 << 10
	// mostKeptBytes is reached only if a peer has TLS answer it again and again, and does not read.
	mostKeptBytes = 4 << 20
)

var errNotRead = errors.New("the peer does not read")

// A Socket may be read by one goroutine at a time.
type Socket struct {
	*net.TCPConn
	raw syscall.RawConn

	in     transfer
	prompt bool // the read under way does not wait
	polled bool // no read does
	dry    bool // the last one found nothing
	filled bool // the last Read's buffer

	mu      sync.Mutex // guards the rest, since under TLS a Read may write too
	out     transfer
	hurried bool
	kept    []byte
}

// A transfer is a read or write under way. Its step is bound once, so that neither allocates.
type transfer struct {
	left []byte
	err  error
	step func(fd uintptr) (done bool)
}

// New returns nil for a connection that is not TCP.
func New(conn net.Conn) *Socket {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil
	}
	s := &Socket{TCPConn: tcp, raw: raw}
	s.in.step, s.out.step = s.readStep, s.writeStep
	return s
}

// Read is net.Conn's.
func (s *Socket) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	n, err := s.in.run(s.raw.Read, p)
	switch {
	case n > 0 || err != nil:
	case s.dry:
		err = os.ErrDeadlineExceeded // which leaves a tls.Conn readable
	default:
		err = io.EOF
	}
	s.filled = n == len(p)
	return n, err
}

// ReadArrived is Read that never waits. It leaves an error for the next Read to meet.
func (s *Socket) ReadArrived(p []byte) int {
	s.prompt = true
	n, _ := s.Read(p)
	s.prompt = false
	return n
}

// SetPolled is for the reader. While a socket is polled, Read returns os.ErrDeadlineExceeded
// where it would wait, and the system wakes nobody for the little that arrives between two reads.
func (s *Socket) SetPolled(polled bool) {
	wakingBytes := 1
	if s.polled = polled; polled {
		wakingBytes = 32 << 10 // with more, Linux would resize the socket's window
	}
	_ = s.raw.Control(func(fd uintptr) { // these fail only on a closed socket, which the next Read reports
		_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, wakingBytes)
	})
}

// Emptied reports whether the last read surely took all that had arrived.
func (s *Socket) Emptied() bool { return !s.filled }

// Write is net.Conn's, unless the socket is hurried.
func (s *Socket) Write(p []byte) (n int, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.kept) > mostKeptBytes {
		return 0, errNotRead
	}
	if len(s.kept) == 0 {
		n, err = s.out.run(s.raw.Write, p)
	}
	if !s.hurried {
		return n, err
	}
	s.kept = append(s.kept, p[n:]...) // Drain meets any error again
	return len(p), nil
}

// Hurry makes writes wait for nothing until the next Drain. It reports whether all that was written has been sent.
func (s *Socket) Hurry() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hurried = true
	return len(s.kept) == 0
}

// Drain sends what was kept, and lets writes wait again.
func (s *Socket) Drain() (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hurried = false; len(s.kept) > 0 {
		_, err = s.out.run(s.raw.Write, s.kept)
		s.kept = nil
	}
	return err
}

// run has poll call step, and wait for the socket, until that is done.
func (t *transfer) run(poll func(step func(uintptr) bool) error, p []byte) (n int, err error) {
	t.left, t.err = p, nil
	err = poll(t.step)
	n, t.left = len(p)-len(t.left), nil
	return n, cmp.Or(err, t.err)
}

// call makes one system call, and reports false if the socket is not ready for it.
func (t *transfer) call(move func(fd uintptr, p []byte) (int, error), fd uintptr) (ready bool) {
	n, err := move(fd, t.left[:min(len(t.left), callBytes)])
	if err == syscall.EAGAIN { //nolint:errorlint // a bare Errno
		return false
	}
	t.left, t.err = t.left[max(n, 0):], err
	return true
}

func (s *Socket) readStep(fd uintptr) bool {
	s.dry = !s.in.call(ReadNow, fd)
	return !s.dry || s.prompt || s.polled
}

func (s *Socket) writeStep(fd uintptr) bool {
	for len(s.out.left) > 0 && s.out.err == nil {
		if !s.out.call(WriteNow, fd) {
			return s.hurried
		}
	}
	return true
}
