package poll

import (
	"time"

	"golang.org/x/sys/unix"
)

// Progress is what TCP knows of a socket's output.
type Progress struct {
	// Acknowledged counts the bytes that the peer has ever acknowledged, and Pending those that have yet to.
	Acknowledged, Pending int64
	// Silence is the time since the peer last sent a packet.
	Silence, ShortestTrip time.Duration
}

// Progress reports false if the socket has ended or was never adopted, or the system does not tell.
func (s *Socket) Progress() (Progress, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ended || s.queue == nil {
		return Progress{}, false
	}
	progress, ok := progressOf(s.file)
	progress.Pending += int64(len(s.backlog))
	return progress, ok
}

// LimitUnsent keeps the kernel from taking much more of an adopted socket's output than it can send at once. It would take megabytes, which nothing written later could pass.
func (s *Socket) LimitUnsent(bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.ended {
		_ = unix.SetsockoptInt(s.file, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) // without it the socket still works
	}
}

// DelayAcks has the kernel acknowledge the next request once, or along with its answer. Linux otherwise acknowledges each of its packets, unless the last answer came within 40 ms.
func (s *Socket) DelayAcks() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.ended {
		delayAcks(s.file)
	}
}
