package poll

import (
	"errors"
	"io"
	"net"
	"sync"

	"golang.org/x/sys/unix"

	"example.com/keyspace.git/internal/wire/quick"
)

// A socket is not read while it has this much to send, since whatever is read may need an answer.
const mostBacklogBytes = 64 << 10

// ErrNoInput ends a turn. It is temporary, so TLS goes on after it.
const ErrNoInput = unix.EAGAIN

// A Socket is an ordinary TCP connection until it is adopted. From then on it never waits, has no deadlines, and is read only in its turns.
type Socket struct {
	net.Conn

	// Adopt sets these.
	queue, express *queue
	file           int
	owner          Owner

	allowance int // the bytes that this turn may still read

	mu       sync.Mutex
	backlog  []byte // written, and not yet taken by the kernel
	interest interest
	hurried  bool // it is in the express queue too
	ended    bool // only the loop may use the file any more
}

// An interest says for what a socket gets a turn.
type interest struct{ input, room bool }

// Read is net.Conn's.
func (s *Socket) Read(p []byte) (int, error) {
	if s.queue == nil {
		return s.Conn.Read(p)
	}
	if s.allowance <= 0 {
		return 0, ErrNoInput
	}
	n, err := quick.ReadNow(uintptr(s.file), p)
	if s.allowance -= n; n < len(p) { // which saves the call that would find nothing
		s.allowance = 0
	}
	if n == 0 && err == nil {
		err = io.EOF
	}
	return max(n, 0), err
}

// Write keeps what the kernel does not take at once. The owner must bound that, by Backlogged.
func (s *Socket) Write(p []byte) (int, error) {
	if s.queue == nil {
		return s.Conn.Write(p)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	rest := p
	if len(s.backlog) == 0 {
		rest = s.sendLocked(p)
	}
	if s.ended {
		return 0, net.ErrClosed
	}
	if len(rest) > 0 {
		s.backlog = append(s.backlog, rest...)
		s.awaitLocked(true)
	}
	return len(p), nil
}

func (s *Socket) sendLocked(p []byte) (rest []byte) {
	if s.ended || len(p) == 0 {
		return nil
	}
	n, err := quick.WriteNow(uintptr(s.file), p)
	if err != nil && !errors.Is(err, unix.EAGAIN) {
		s.endLocked()
	}
	if n == len(p) {
		return nil
	}
	return p[max(n, 0):]
}

// Backlogged reports whether the kernel has yet to take something that was written.
func (s *Socket) Backlogged() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.backlog) > 0
}

// Wake asks for a turn, which comes once the kernel has room for output.
func (s *Socket) Wake() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.awaitLocked(true)
}

// Hurry has an adopted socket's input pass that of others in a long round, or ends that.
func (s *Socket) Hurry(hurried bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hurryLocked(hurried && !s.ended)
}

func (s *Socket) hurryLocked(hurried bool) {
	switch {
	case hurried == s.hurried:
	case hurried:
		s.hurried = s.express.add(s.file, interest{input: true}) == nil // or it waits for its ordinary turn
	default:
		s.hurried = false
		s.express.remove(s.file)
	}
}

func (s *Socket) awaitLocked(room bool) {
	if next := (interest{len(s.backlog) < mostBacklogBytes, room}); next != s.interest && !s.ended {
		if s.interest = next; s.queue.change(s.file, next) != nil {
			s.endLocked()
		}
	}
}

// Close drops the backlog. It may be called from any goroutine.
func (s *Socket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queue == nil {
		s.ended = true
		return s.Conn.Close()
	}
	s.endLocked()
	return nil
}

// endLocked leaves the file for the loop to close, so that its number is never another socket's while the loop reads it.
func (s *Socket) endLocked() {
	if !s.ended {
		s.ended = true
		_ = unix.Shutdown(s.file, unix.SHUT_RDWR) // which makes it ready. It fails only if the peer has done that
	}
}

func (s *Socket) turn(buffer []byte) (open bool) {
	s.mu.Lock()
	s.backlog = s.sendLocked(s.backlog)
	if s.awaitLocked(len(s.backlog) > 0); s.interest.input {
		s.allowance = BufferBytes
	}
	ended := s.ended
	s.mu.Unlock()
	return !ended && s.owner.Turn(buffer)
}

func (s *Socket) release() {
	s.mu.Lock()
	s.ended, s.backlog = true, nil
	s.hurryLocked(false)
	s.queue.remove(s.file)
	_ = unix.Close(s.file) // nobody is left to tell
	s.mu.Unlock()
	s.owner.Closed()
}
