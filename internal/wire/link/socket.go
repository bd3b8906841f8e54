package link

import (
	"io"
	"net"
	"sync"
	"syscall"
)

// A quickSocket is a TCP connection that spares small messages two wake-ups of other threads,
// each of which costs more than the message.
//
// Its system calls, which never block, are made without telling Go's scheduler, whose monitor they would wake.
// And while it is hurried, a Write keeps what the system does not take at once, so any goroutine can afford one.
type quickSocket struct {
	*net.TCPConn
	raw syscall.RawConn

	mu      sync.Mutex // since under TLS a Read may write too
	hurried bool
	kept    []byte
}

// quicken returns nil for a connection that is not TCP.
func quicken(conn net.Conn) *quickSocket {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil
	}
	return &quickSocket{TCPConn: tcp, raw: raw}
}

func (s *quickSocket) Read(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	waitErr := s.raw.Read(func(fd uintptr) bool {
		n, err = readNow(fd, p)
		return err != syscall.EAGAIN //nolint:errorlint // a bare Errno
	})
	switch {
	case waitErr != nil:
		return 0, waitErr
	case err != nil:
		return 0, err
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

func (s *quickSocket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.hurried {
		return s.TCPConn.Write(p)
	}
	sent := 0
	if len(s.kept) == 0 {
		_ = s.raw.Write(func(fd uintptr) bool { // drain meets any error again
			sent, _ = writeNow(fd, p)
			return true
		})
	}
	s.kept = append(s.kept, p[max(sent, 0):]...)
	return len(p), nil
}

// hurry makes writes wait for nothing until the next drain. It reports whether all that was written has been sent.
func (s *quickSocket) hurry() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hurried = true
	return len(s.kept) == 0
}

// drain sends what was kept, and lets writes wait again.
func (s *quickSocket) drain() (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hurried = false; len(s.kept) > 0 {
		_, err = s.TCPConn.Write(s.kept)
		s.kept = nil
	}
	return err
}
