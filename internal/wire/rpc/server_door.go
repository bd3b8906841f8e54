package rpc

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var statusSentAway = status.New(codes.Unavailable, "this server sends its clients to the others for now: connect again")

// A Door sends gRPC clients to their other servers while it is shut. Plain HTTP/1 passes either way.
//
// Shutting it drains the connections that came through it. New ones are not refused, since a client that is
// refused waits longer each time, up to two minutes, and would stay away that long after the door opens.
// They are kept waiting for the server's greeting instead, before which no client uses a connection. Before the
// client's patience ends they are greeted and drained at once, which it counts as a success, so it dials again.
//
// One goroutine opens and shuts a Door. Any may use it.
type Door struct {
	state atomic.Pointer[doorState]
}

type doorState struct {
	shut bool
	// lasts ends when the door moves.
	lasts context.Context
	end   context.CancelFunc
}

// NewDoor returns an open door.
func NewDoor() *Door {
	d := new(Door)
	d.Set(false)
	return d
}

// Shut reports whether clients are being sent away.
func (d *Door) Shut() bool { return d.state.Load().shut }

// Set shuts or opens the door.
func (d *Door) Set(shut bool) {
	old := d.state.Load()
	if old != nil && old.shut == shut {
		return
	}
	next := &doorState{shut: shut}
	next.lasts, next.end = context.WithCancel(context.Background())
	if d.state.Store(next); old != nil {
		old.end()
	}
}

// passDoor waits a while for a connection's door to open. If it does, the connection is drained when it shuts, until release.
func (s *Server) passDoor(c *serverConn) (passed bool, release func() bool) {
	if s.options.Door == nil {
		return true, func() bool { return false }
	}
	door := s.options.Door(&c.peer)
	state := door.state.Load()
	if state.shut {
		select {
		case <-state.lasts.Done():
			state = door.state.Load()
		case <-s.draining.Done():
		case <-time.After(s.limits.atDoor):
		}
	}
	return !state.shut, context.AfterFunc(state.lasts, func() { c.dismiss(statusSentAway) })
}
