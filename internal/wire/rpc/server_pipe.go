package rpc

import (
	"context"
	"io"
	"net"
	"strconv"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/wire/presence"
)

// Every call on a Pipe has one of these headers, with a name from Delegate. On other connections they mean nothing.
const (
	// StepHeader makes a call part of the named one. It has that call's Peer and Tie, and is canceled with it.
	StepHeader = "step-of"
	// CleanUpHeader gives a call only the Peer of the named one.
	CleanUpHeader = "clean-up-of"
)

var statusNoOrigin = status.New(codes.Canceled, "the call that this one is made for has ended")

// Pipe returns a plaintext HTTP/2 connection to the server from within its process, on which
// handlers make calls on their clients' behalf. At a Shutdown it serves until those have returned.
func (s *Server) Pipe() net.Conn {
	near, far := net.Pipe()
	closeFar := func() { _ = far.Close() }
	s.starting.Lock()
	defer s.starting.Unlock()
	if s.stopping.Err() != nil {
		closeFar()
		return near
	}
	s.piping.Go(func() {
		defer closeFar()
		defer context.AfterFunc(s.stopping, closeFar)()
		greetTimer := time.AfterFunc(s.limits.handshake, closeFar)
		defer greetTimer.Stop()
		if _, err := io.CopyN(io.Discard, far, int64(len(http2.ClientPreface))); err == nil {
			c := s.newConn(far, far, Peer{}, greetTimer)
			c.isPipe, c.t.prepaid, c.running = true, true, &s.piping
			c.serve()
		}
	})
	return near
}

// Delegate lets calls on a Pipe act for this one, by the name that it returns, until end is called.
// They are never refused for want of memory, so the caller must first Charge for them.
func (s *Stream) Delegate() (name string, end func()) {
	server := s.conn.server
	name = strconv.FormatUint(server.lastDelegate.Add(1), 10)
	server.delegates.Store(name, s)
	return name, func() { server.delegates.Delete(name) }
}

// adopt makes a request on a Pipe that of the call which its headers name.
func (r *request) adopt(h *headers) (refusal *status.Status) {
	found, ok := r.conn.server.delegates.Load(h.origin)
	if !ok {
		return statusNoOrigin
	}
	origin := found.(*Stream)
	if r.peer, r.tie = origin.peer, (presence.Tie{}); !h.cleansUp {
		r.tie, r.origin = origin.tie, origin.ctx
	}
	return nil
}
