// Package h2 serves HTTP/2, and can refuse a request on the goroutine that reads its connection.
//
// net/http gives every request a goroutine, and passes each frame among three more. That is most of what a refusal would
// cost, and a flood is nine parts refusals. Here one takes a read and a write. Other requests go to an http.Handler as usual.
// The frames and headers are parsed and checked by x/net/http2.
//
//	read.go       frames -> streams, on one goroutine
//	stream.go     runs a handler, with request.go, body.go and response.go
//	output.go     gathers everyone's frames into few writes
//
// One mutex guards a connection and its streams, and methods that need it end in Locked.
package h2

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	mostStreams = 250
	// Window is how much of a body a client may send ahead of the handler. It is the protocol's default, as is frameBytes.
	Window     = 1<<16 - 1
	frameBytes = 16 << 10
	tableBytes = 4 << 10
	// The streams' windows bound the memory, so the connection's is wide, and one stream cannot hold up another.
	connectionWindow = 1 << 30

	// linger lets a client read the last answers, which closing a socket with unread input could destroy.
	linger = time.Second
)

// Options configures a Conn.
type Options struct {
	Handler http.Handler
	// Screen sees each request with a small body first, and must not block. Unless it returns "", the request gets 429 with that Retry-After.
	Screen          func(method, uri, authorization string) (retryAfter string)
	MostHeaderBytes uint32
	// A connection is ended once it has had no request for Patience, or has not taken a write, or at most for twice that.
	Patience time.Duration
	Log      *slog.Logger
}

// A Conn is the server's side of one connection.
type Conn struct {
	options Options
	values  context.Context
	socket  net.Conn
	remote  string
	framer  *http2.Framer // reads from the socket, and with the lock writes to out

	mu      sync.Mutex
	out     output
	streams map[uint32]*stream // until their handlers return, even if they are reset
	refused map[uint32]string  // the Retry-After of screened requests whose bodies have not ended
	lastID  uint32

	sendWindow, firstSendWindow int64
	unreturned                  uint32 // of the connection's window
	leaving                     bool   // GOAWAY has been sent

	watchdog *time.Timer
	watched  progress // at its last look
}

// New greets a client. Its requests' contexts get the values of ctx.
func New(ctx context.Context, socket net.Conn, o Options) *Conn {
	c := &Conn{
		options: o, values: context.WithoutCancel(ctx), socket: socket, remote: socket.RemoteAddr().String(),
		streams: map[uint32]*stream{}, refused: map[uint32]string{}, sendWindow: Window, firstSendWindow: Window,
	}
	c.framer = http2.NewFramer(&c.out, socket)
	c.framer.SetReuseFrames()
	c.framer.SetMaxReadFrameSize(frameBytes)
	c.framer.ReadMetaHeaders, c.framer.MaxHeaderListSize = hpack.NewDecoder(tableBytes, nil), o.MostHeaderBytes
	c.out.init(&c.mu, socket)
	queued(c.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: mostStreams},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: o.MostHeaderBytes},
	))
	queued(c.framer.WriteWindowUpdate(0, connectionWindow-Window))
	return c
}

// Serve returns once the connection has ended, and closes it.
func (c *Conn) Serve() {
	c.mu.Lock()
	c.watchdog = time.AfterFunc(c.options.Patience, c.watch)
	c.out.flushLocked()
	c.mu.Unlock()

	code, broken := c.read()

	c.mu.Lock()
	for _, s := range c.streams {
		s.endLocked(net.ErrClosed)
	}
	if broken {
		queued(c.framer.WriteGoAway(c.lastID, code, nil))
		c.out.drainLocked()
	}
	c.watchdog.Stop()
	c.watchdog = nil
	c.mu.Unlock()
	_ = c.socket.Close() // nothing is left to send
}

// GoAway tells the client to send its next requests elsewhere. Serve returns once those under way have been answered.
func (c *Conn) GoAway() {
	c.mu.Lock()
	defer c.mu.Unlock()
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
	if c.out.flushLocked(); c.leaving && len(c.streams) == 0 {
		c.out.drainLocked()
		_ = c.socket.SetReadDeadline(time.Now().Add(linger)) // it fails only if the socket is closed
	}
}

// progress tells whether a connection has done anything between two looks.
type progress struct {
	lastID  uint32
	serving bool
	write   uint64
}

func (c *Conn) watch() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.watchdog == nil {
		return
	}
	c.watchdog.Reset(c.options.Patience)
	was := c.watched
	switch c.watched = (progress{c.lastID, len(c.streams) > 0, c.out.writing}); {
	case was.write != 0 && was.write == c.watched.write:
		_ = c.socket.SetDeadline(time.Now()) // it fails only if the socket is closed
	case was == c.watched && !was.serving:
		c.goAwayLocked()
	}
}
