package upstream

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"syscall"
	"time"
)

// An apiserver that is still not ready after longestStart has some other trouble, and its refusals count again.
const longestStart = time.Minute

// errStarting stands for a 403 that may be untrue. Nothing is applied before one, so even a write may go to another apiserver.
// That is not known of a proxied request's 403, which is always passed on.
var errStarting = fmt.Errorf("%w: the apiserver has just started, and may have yet to read its roles", ErrUnsent)

// A start is the time in which an apiserver listens, but forbids all that a role or a pod would allow, since it has read none yet.
// It lasts from a sign that the process is gone until the apiserver is ready. Silence is no such sign, since a busy apiserver is silent too.
type start struct{ since atomic.Pointer[time.Time] }

func (s *start) begin() { s.since.Store(new(time.Now())) }
func (s *start) end()   { s.since.Store(nil) }

// noteFailure takes the error of a dial or a probe.
func (s *start) noteFailure(err error) {
	// A load balancer before the apiserver takes the connection, and then ends it.
	if errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, io.EOF) {
		s.begin()
	}
}

func (s *start) underWay() bool {
	since := s.since.Load()
	return since != nil && time.Since(*since) < longestStart
}
