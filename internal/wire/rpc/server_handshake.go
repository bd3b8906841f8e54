package rpc

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"example.com/keyspace.git/internal/wire/netpace"
	"example.com/keyspace.git/internal/wire/quick"
	"example.com/keyspace.git/internal/wire/tlsio"
)

var lastPeerID atomic.Uint64

// serveSocket serves one accepted connection until it ends.
func (s *Server) serveSocket(socket net.Conn) {
	pacer := netpace.New(socket, s.options.Priority, nil)
	if q := quick.New(socket); q != nil {
		socket = q
	}
	closeSocket := func() { _ = socket.Close() }
	defer context.AfterFunc(s.stopping, closeSocket)()
	greetTimer := time.AfterFunc(s.limits.handshake, closeSocket)
	defer greetTimer.Stop()

	closeOnDrain := context.AfterFunc(s.draining, closeSocket)
	conn, peer, opening, err := s.handshake(socket)
	closeOnDrain()
	switch {
	case err != nil:
		closeSocket()
	case string(opening) == http2.ClientPreface:
		c := s.newConn(conn, socket, peer, greetTimer)
		c.t.pacer = pacer
		passed, release := s.passDoor(c)
		defer release()
		c.turnedAway = !passed
		defer s.hold(peer, func() { c.dismiss(statusDismissed) })()
		c.serve()
	case s.options.HTTP != nil:
		defer s.hold(peer, closeSocket)()
		s.serveHTTP1(conn, opening)
	default:
		closeSocket()
	}
}

func (s *Server) hold(peer Peer, hangUp func()) (release func()) {
	if s.options.Hold == nil {
		return func() {}
	}
	return s.options.Hold(peer.TLS, hangUp)
}

// handshake sets up TLS if there is any, and reads until it has HTTP/2's
// preface or something else.
func (s *Server) handshake(socket net.Conn) (conn net.Conn, peer Peer, opening []byte, err error) {
	conn, peer.ID = socket, lastPeerID.Add(1)
	peer.Local, peer.Remote = socket.LocalAddr(), socket.RemoteAddr()
	if s.options.TLS != nil {
		secure := tlsio.Server(socket, s.options.TLS)
		ctx, cancel := context.WithTimeout(s.draining, s.limits.handshake)
		defer cancel()
		if err := secure.Greet(s.places.Greet(ctx.Done())); err != nil {
			if !errors.Is(err, io.EOF) { // as after a probe that only connects
				s.warn("TLS handshake failed", "client", socket.RemoteAddr(), "error", err)
			}
			return nil, peer, nil, err
		}
		state := secure.ConnectionState()
		conn, peer.TLS = secure, &state
		defer s.hold(peer, func() { _ = socket.Close() })() // while it may stay silent
	}
	opening = make([]byte, 0, len(http2.ClientPreface))
	for err == nil && len(opening) < cap(opening) && string(opening) == http2.ClientPreface[:len(opening)] {
		var n int
		n, err = conn.Read(opening[len(opening):cap(opening)])
		opening = opening[:len(opening)+n]
	}
	return conn, peer, opening, err
}

// serveHTTP1 answers one request, within what is left of the time for the handshake.
func (s *Server) serveHTTP1(conn net.Conn, opening []byte) {
	l := make(oneConnListener, 1)
	l <- &replayConn{conn, io.MultiReader(bytes.NewReader(opening), conn)}
	server := &http.Server{
		Handler:           s.options.HTTP,
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: s.limits.handshake,
		ErrorLog:          slog.NewLogLogger(s.options.Log.Handler(), slog.LevelWarn),
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed || state == http.StateHijacked {
				close(l)
			}
		},
	}
	server.SetKeepAlivesEnabled(false)
	_ = server.Serve(l) // net.ErrClosed, when the connection is done
}

// replayConn gives back the bytes that were read to tell the protocols apart.
type replayConn struct {
	net.Conn
	reader io.Reader
}

func (c *replayConn) Read(b []byte) (int, error) { return c.reader.Read(b) }

// oneConnListener hands net/http a connection that has been accepted already.
type oneConnListener chan net.Conn

func (l oneConnListener) Accept() (net.Conn, error) {
	if conn, ok := <-l; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (oneConnListener) Close() error   { return nil }
func (oneConnListener) Addr() net.Addr { return &net.TCPAddr{} }
