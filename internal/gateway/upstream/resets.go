package upstream

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/poll"
)

const mostEarlyResets = usualStreams

// A sharedConn carries several callers' requests through net/http. It has the budget of resets that h2.Call's Cancel explains.
type sharedConn struct {
	net.Conn
	watchdog *h2.Watchdog

	mu     sync.Mutex
	resets int // of requests whose answers had not begun
	passed int // of those, the ones that are known to have left the apiserver's queue
}

// share leaves the pings to net/http.
func share(conn net.Conn, silence time.Duration) *sharedConn {
	hangUp := func() { _ = conn.Close() } // an error means that it is closed
	return &sharedConn{Conn: conn, watchdog: h2.StartWatchdog(silence, func() {}, hangUp)}
}

func (c *sharedConn) Read(p []byte) (int, error) {
	defer c.watchdog.Heard()
	return c.Conn.Read(p)
}

func (c *sharedConn) Close() error {
	c.watchdog.Stop()
	return c.Conn.Close()
}

func (c *sharedConn) mayReset() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.resets-c.passed >= mostEarlyResets {
		return false
	}
	c.resets++
	return true
}

// carry returns what to call if the next request is answered.
func (c *sharedConn) carry() (answered func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := c.resets
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.passed = max(c.passed, before)
	}
}

func socketOf(conn net.Conn) *poll.Socket { return conn.(*tls.Conn).NetConn().(*poll.Socket) }

// A sharing transport dials sharedConns. Past a connection's budget, a request is canceled only when its answer begins.
type sharing struct{ *http.Transport }

func (s sharing) RoundTrip(r *http.Request) (*http.Response, error) {
	var on atomic.Pointer[sharedConn]
	var answered func()
	ctx, cancel := context.WithCancel(context.WithoutCancel(r.Context()))
	begun := context.AfterFunc(r.Context(), func() {
		if conn := on.Load(); conn == nil || conn.mayReset() {
			cancel()
		}
	})
	response, err := s.Transport.RoundTrip(r.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		conn := socketOf(got.Conn).Conn.(*sharedConn)
		on.Store(conn)
		answered = conn.carry()
	}})))
	begun()
	context.AfterFunc(r.Context(), cancel)
	if err == nil {
		answered()
	}
	return response, err
}
