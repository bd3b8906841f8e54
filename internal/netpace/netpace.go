// Package netpace keeps large transfers from building a queue in the network,
// where a critical shard's small messages would wait behind them.
//
// TCP sends until the slowest hop has a queue of several round trips. A Pacer
// watches a busy socket's round trip, which shows that queue wherever it is, and
// has the kernel hold the socket to a rate at which it stays short. What then
// waits in the sender holds back whoever makes it, and in the end admission.
// A client does not pace itself, so the window that it is offered is narrowed in the same way.
// Each socket decides alone, and those that share a hop converge on equal rates.
//
// A Pacer may be used from any goroutine. It has one of its own only while its
// socket is busy or held back. Outside Linux it does nothing.
package netpace

import (
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"keyspace/internal/topology"
)

// wakeBytes of traffic start the watching.
const wakeBytes = 256 << 10

// A Pacer paces one socket. A nil Pacer leaves it alone.
type Pacer struct {
	socket  syscall.RawConn
	class   topology.Class
	inbound bool // the peer is paced too
	// unwatched counts bytes since the watching last ended. It goes on while they are wakeBytes or more.
	unwatched atomic.Int64
}

// New returns a Pacer for what is sent on a socket, or nil if that is critical or stays on this machine.
func New(socket net.Conn, class topology.Class) *Pacer {
	tcp, ok := socket.(*net.TCPConn)
	if !ok || class == topology.Critical || !Remote(socket) {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil // it is closed
	}
	return &Pacer{socket: raw, class: class}
}

// Remote reports whether a socket's two ends have different addresses, and so are taken to be on different machines.
func Remote(socket net.Conn) bool {
	here, _, _ := net.SplitHostPort(socket.LocalAddr().String())
	there, _, _ := net.SplitHostPort(socket.RemoteAddr().String())
	return here != there
}

// Count says that some bytes are about to be written, or have been read.
func (p *Pacer) Count(bytes int) {
	if p == nil {
		return
	}
	if total := p.unwatched.Add(int64(bytes)); total >= wakeBytes && total-int64(bytes) < wakeBytes {
		go func() {
			// After an error the socket is closed or cannot be paced, and is never watched again.
			if p.watch() == nil {
				p.unwatched.Store(0)
			}
		}()
	}
}

// watch returns once the socket is quiet and no longer held back.
func (p *Pacer) watch() error {
	ticker := time.NewTicker(stepEvery)
	defer ticker.Stop()
	out, in := newGovernor(p.class, false), newGovernor(p.class, true)
	last, err := inspect(p.socket)
	for lastAt := time.Now(); err == nil && (out.busy() || p.inbound && in.busy()); {
		<-ticker.C
		var s sample
		if s, err = inspect(p.socket); err != nil {
			break
		}
		now := time.Now()
		elapsed, sent := now.Sub(lastAt).Seconds(), float64(s.acknowledged-last.acknowledged)
		s.stale = sent == 0
		if out.step(s, sent/elapsed) {
			err = limitRate(p.socket, out.limit)
		}
		if p.inbound && in.step(s, float64(s.received-last.received)/elapsed) {
			err = errors.Join(err, limitWindow(p.socket, in.window(s)))
		}
		last, lastAt = s, now
	}
	return err
}

// Listen has the connections that a listener accepts paced in both directions.
func Listen(l net.Listener, class topology.Class) net.Listener { return listener{l, class} }

type listener struct {
	net.Listener
	class topology.Class
}

func (l listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if pacer := New(socket, l.class); pacer != nil {
		pacer.inbound = true
		return pacedConn{socket, pacer}, err
	}
	return socket, err
}

type pacedConn struct {
	net.Conn
	pacer *Pacer
}

func (c pacedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.pacer.Count(n)
	return n, err
}

func (c pacedConn) Write(b []byte) (int, error) {
	c.pacer.Count(len(b))
	return c.Conn.Write(b)
}
