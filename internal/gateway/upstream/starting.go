package upstream

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"
)

// An apiserver that is still not ready after longestStart has some other trouble, and its refusals count again.
const longestStart = time.Minute

// errStarting stands for a 403 that may be untrue, to a request that is apicall.Repeatable. Any other request is not sent to an apiserver that starts.
var errStarting = fmt.Errorf("%w: the apiserver has just started, and may have yet to read its roles", ErrUnsent)

// A start is the time in which an apiserver listens, but forbids all that a role or a pod would allow, since it has read none yet.
// It lasts from a sign that the process is gone until the apiserver is ready. Silence is no such sign, since a busy apiserver is silent too.
type start struct {
	since atomic.Pointer[time.Time]
	last  atomic.Pointer[time.Time] // which outlasts its end
	over  atomic.Bool               // the present process has been ready
}

func (s *start) begin() {
	now := new(time.Now())
	s.over.Store(false)
	s.since.Store(now)
	s.last.Store(now)
}

// Answers reports whether the apiserver answered its last probe at all.
func (s *Server) Answers() bool { return s.health.Load() > silent }

// Serves reports whether it passes its own checks, whatever it takes the gateway for.
func (s *Server) Serves() bool { return s.health.Load() > unready }

// GoneAt returns the time of the last sign that the apiserver's process had ended, or zero.
func (s *Server) GoneAt() time.Time {
	if last := s.start.last.Load(); last != nil {
		return *last
	}
	return time.Time{}
}

// end takes the time at which a probe that has passed was sent. That says nothing of a process that began later.
func (s *start) end(asked time.Time) {
	if since := s.since.Load(); since != nil && !since.After(asked) {
		s.since.CompareAndSwap(since, nil)
	}
	s.over.Store(s.since.Load() == nil)
}

// noteFailure takes the error of a dial or a probe, or one that ends the probes' connection.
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

// dialWitness makes a connection for the probes. One is always open, so its end shows a restart that is too quick for any dial to fail.
func (s *start) dialWitness(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: 30 * time.Second}).DialContext(ctx, network, address) // as client-go does
	if err != nil {
		return nil, err
	}
	return witness{conn, s}, nil
}

type witness struct {
	net.Conn
	start *start
}

func (w witness) Read(p []byte) (int, error) {
	n, err := w.Conn.Read(p)
	w.start.noteFailure(err)
	return n, err
}
