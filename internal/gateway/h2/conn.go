// Package h2 speaks HTTP/2 on sockets of package poll, so that neither a connection nor a request needs a goroutine.
//
// net/http gives every request a goroutine, and passes each frame among three more. That is most of what a small request
// costs, and the stacks of idle watches are most of what a collection costs. The frames are parsed and checked by x/net/http2.
//
//	transport.go  bytes <-> frames, for both ends, with headers.go and output.go
//	conn.go       the server's end, with read.go and request.go
//	taken.go      a request that a Taker answers, with no goroutine
//	stream.go     any other, for which an http.Handler runs, with body.go and response.go
//	client.go     the client's end, with call.go
//
// One mutex guards a connection and its streams, and methods that need it end in Locked. No Taker or Receiver is called while it is held.
package h2

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"example.com/keyspace.git/internal/gateway/poll"
)

const (
	mostStreams = 250
	// linger lets a client read the last answers, which closing a socket with unread input could destroy.
	linger = time.Second
)

// Options configures a Conn.
type Options struct {
	// Take sees each request whose body is known to fit the Window. It must not wait, or keep the head's list of fields.
	// If it returns nil, Handler gets the request.
	Take            func(Head) Taker
	Handler         http.Handler
	Closed          func()
	MostHeaderBytes uint32
	// A connection is ended once it has had no request for Patience, or has not taken its output, or at most for twice that.
	// So is a Taker's request whose body does not come.
	Patience time.Duration
	Log      *slog.Logger
}

// A Conn is the server's end of one connection.
type Conn struct {
	transport
	options Options
	values  context.Context

	streams            map[uint32]*Stream // until their handlers or takers have finished, even if they are reset
	lastID             uint32
	leaving, lingering bool // GOAWAY has been sent, and the last answer
	due, arrivals      []notice
	holding            atomic.Bool // a Refusal
	flushDue           atomic.Bool // by FlushSoon

	watchdog *time.Timer
	watched  progress // at its last look
}

// New returns the owner for a socket that has yet to be adopted. conn is that socket, or TLS upon it. Handlers' contexts get the values of ctx.
func New(ctx context.Context, conn net.Conn, socket *poll.Socket, o Options) *Conn {
	c := &Conn{options: o, values: context.WithoutCancel(ctx), streams: map[uint32]*Stream{}}
	c.preface = http2.ClientPreface
	c.init(conn, socket, o.MostHeaderBytes, http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: mostStreams})
	return c
}

// Turn is poll.Owner's.
func (c *Conn) Turn(buffer []byte) (open bool) {
	defer func() { c.report(recover()) }() // so that a request which meets a bug ends only its own connection
	err := c.read(buffer, c.handle)
	c.mu.Lock()
	defer c.unlock()
	if c.watchdog == nil {
		c.watchdog = time.AfterFunc(c.options.Patience, c.watch)
	}
	c.watched.backlogged = c.watched.backlogged && c.socket.Backlogged()
	if c.stalled {
		c.stalled = false
		for _, s := range c.streams {
			s.resumeLocked()
		}
	}
	if failure, broken := errors.AsType[http2.ConnectionError](err); broken {
		queued(c.framer.WriteGoAway(c.lastID, http2.ErrCode(failure), nil))
	}
	if c.settleLocked(); err == nil {
		c.announceLocked()
	}
	return err == nil
}

func (c *Conn) report(panicked any) {
	if panicked != nil && panicked != http.ErrAbortHandler { //nolint:errorlint // net/http's own test
		c.options.Log.Error("serving a request has panicked", "with", panicked, "stack", string(debug.Stack()))
	}
}

// Closed is poll.Owner's.
func (c *Conn) Closed() {
	defer c.options.Closed()
	c.mu.Lock()
	defer c.unlock()
	for _, s := range c.streams {
		s.endLocked(net.ErrClosed)
	}
	if c.leaving, c.lingering = true, true; c.watchdog != nil {
		c.watchdog.Stop()
		c.watchdog = nil
	}
}

// GoAway tells the client to send its next requests elsewhere. The connection ends once those under way have been answered.
func (c *Conn) GoAway() {
	c.mu.Lock()
	defer c.unlock()
	c.goAwayLocked()
}

func (c *Conn) goAwayLocked() {
	if !c.leaving {
		c.leaving = true
		queued(c.framer.WriteGoAway(c.lastID, http2.ErrCodeNo, nil))
		c.settleLocked()
	}
}

// settleLocked sends what is queued, and lets a connection that is leaving end after its last answer.
func (c *Conn) settleLocked() {
	if c.out.flush(); c.leaving && !c.lingering && len(c.streams) == 0 && !c.socket.Backlogged() {
		c.lingering = true
		time.AfterFunc(linger, c.hangUp)
	}
}

// progress tells whether a connection has done anything between two looks.
type progress struct {
	lastID     uint32
	serving    bool
	backlogged bool // and has been ever since
}

func (c *Conn) watch() {
	c.mu.Lock()
	defer c.unlock()
	if c.watchdog == nil {
		return
	}
	c.watchdog.Reset(c.options.Patience)
	was := c.watched
	for id, s := range c.streams {
		if s.taker != nil && !s.in.ended && id <= was.lastID {
			c.resetLocked(http2.StreamError{StreamID: id, Code: http2.ErrCodeCancel})
		}
	}
	switch c.watched = (progress{c.lastID, len(c.streams) > 0, c.socket.Backlogged()}); {
	case was.backlogged:
		c.hangUp()
	case was == c.watched && !was.serving:
		c.goAwayLocked()
	}
	c.settleLocked()
}
