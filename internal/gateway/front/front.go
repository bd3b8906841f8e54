// Package front takes callers' connections. It paces their handshakes, checks each certificate once, and ends a connection when its certificate no longer holds.
package front

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/identity"
	"example.com/keyspace.git/internal/gateway/poll"
	"example.com/keyspace.git/internal/wire/greeting"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/quick"
)

const (
	handshakeTimeout = 10 * time.Second

	// idleTimeout is kube-apiserver's, and longer than client-go's.
	idleTimeout     = 90 * time.Second
	headerTimeout   = 30 * time.Second
	mostHeaderBytes = 64 << 10
	acceptRest      = 50 * time.Millisecond
	// One in so many of the connections is kept for those whose callers are not known yet, since any of them may be a node's.
	doorPart = 16
	// unsentBytes bounds the events and lists that wait in a node's socket, before the answer to its Lease.
	unsentBytes = 32 << 10

	// ConnectionBytes is about the most that a connection holds beside its requests.
	ConnectionBytes = 128 << 10
)

// Options configures a Server.
type Options struct {
	Handler http.Handler
	// Take is h2's, for a request of the given peer.
	Take            func(*Peer, h2.Head) h2.Taker
	Credentials     func() *identity.Credentials
	TLS             TLSPolicy
	MostConnections int
	Log             *slog.Logger
}

// A Server serves HTTP/2 and HTTP/1.1 over TLS.
type Server struct {
	Options
	Loops *poll.Loops // which read the connections that speak HTTP/2

	listener  net.Listener
	places    *greeting.Places
	strangers strangers
	holders   holders
	tls       *tls.Config
	http      *http.Server // for HTTP/1.1
	secured   *handoff
	leaving   context.Context
	leave     context.CancelFunc

	peers       sync.Map // a set of *Peer
	connections atomic.Int64
	crowdedLog  rate.Sometimes
}

// Serve takes connections from a TCP listener until Shutdown, and keeps its loops until ctx ends.
func Serve(ctx context.Context, listener net.Listener, o Options) (*Server, error) {
	// Reading is about half of the work, and fewer loops have fuller rounds.
	half := (runtime.GOMAXPROCS(0) + 1) / 2
	loops, err := poll.Start(ctx, half)
	if err != nil {
		return nil, err
	}
	s := &Server{Options: o, Loops: loops, listener: listener, places: greeting.NewPlaces(max(half, runtime.GOMAXPROCS(0)*3/4)), secured: newHandoff(listener.Addr())}
	s.holders.most, s.holders.flows = o.MostConnections-o.MostConnections/doorPart, map[uint64]*flow{}
	s.crowdedLog.Interval = time.Minute
	s.leaving, s.leave = context.WithCancel(context.Background())
	s.tls = &tls.Config{
		NextProtos:                  []string{"h2", "http/1.1"},
		DynamicRecordSizingDisabled: true,                  // or an answer of a few KiB would take several writes
		ClientAuth:                  tls.RequestClientCert, // as at an apiserver, a bad certificate fails the requests and not the handshake
		GetCertificate:              func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &s.Credentials().Serving, nil },
	}
	o.TLS.apply(s.tls)
	s.http = &http.Server{
		Handler: o.Handler, IdleTimeout: idleTimeout, ReadHeaderTimeout: headerTimeout, MaxHeaderBytes: mostHeaderBytes,
		ErrorLog: slog.NewLogLogger(o.Log.Handler(), slog.LevelWarn),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, peerKey{}, conn.(*tls.Conn).NetConn().(*socket).peer)
		},
	}
	go s.accept()
	go func() { _ = s.http.Serve(s.secured) }() // which ends only with Shutdown
	return s, nil
}

func (s *Server) accept() {
	for {
		switch conn, err := s.listener.Accept(); {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			s.Log.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptRest)
		case !s.makeRoom():
			_ = conn.Close() // nothing was written
		default:
			s.connections.Add(1)
			go s.greet(conn)
		}
	}
}

// makeRoom waits while a crowd's handshakes take the places, since those soon end. The rest of the crowd then waits in the kernel.
// A node whose dials were closed would make all 50 again each second. See journal/reconnecting-nodes.md.
// It gives up only if reserved connections have overflowed the holders' part.
func (s *Server) makeRoom() (hasRoom bool) {
	for s.connections.Load() >= int64(s.MostConnections) && !s.strangers.dropOldest() && !s.places.DropOldest() {
		if s.holders.held.Load() > int64(s.holders.most) || !pause.For(s.leaving, time.Millisecond) {
			return false
		}
	}
	return true
}

func (s *Server) greet(tcp net.Conn) {
	peer := &Peer{Since: time.Now(), server: s}
	peer.IP, _, _ = net.SplitHostPort(tcp.RemoteAddr().String()) // which is TCP's
	peer.Leaving, peer.sendAway = context.WithCancel(s.leaving)
	peer.socket = &socket{Socket: poll.Socket{Conn: tcp}, peer: peer, closed: sync.OnceFunc(func() {
		if peer.unused.Load() {
			s.places.Spare()
		}
		peer.sendAway()
		s.peers.Delete(peer)
		s.strangers.remove(peer)
		s.holders.remove(peer)
		s.connections.Add(-1)
	})}
	peer.socket.opening = opening{from: &peer.socket.Socket, peer: peer}
	conn := tls.Server(peer.socket, s.tls)
	if err := s.identify(peer, conn); err != nil {
		peer.hangUp() // and log nothing, since a load balancer's checks look like this
		return
	}
	s.places.Finished()
	if conn.ConnectionState().NegotiatedProtocol == "h2" {
		s.serveTwo(peer, conn)
		return
	}
	peer.socket.Conn = quick.New(tcp)
	s.peers.Store(peer, nil)
	s.secured.give(conn)
}

// identify makes the handshake, and finds who the peer is.
func (s *Server) identify(peer *Peer, conn *tls.Conn) error {
	ctx, cancel := context.WithTimeout(s.leaving, handshakeTimeout)
	defer cancel()
	peer.socket.greeting = s.places.Greet(ctx.Done())
	defer peer.socket.greeting.Leave()
	if err := conn.HandshakeContext(ctx); err != nil {
		return err
	}
	peer.socket.greeting, peer.chain, peer.checked = nil, conn.ConnectionState().PeerCertificates, s.Credentials()
	if peer.User, peer.Fault = peer.checked.UserOf(peer.chain); peer.User == nil {
		s.strangers.add(peer)
	}
	return nil
}

func (s *Server) serveTwo(peer *Peer, conn net.Conn) {
	// A ReverseProxy aborts an answer that was cut short only if the context has a server.
	values := context.WithValue(context.WithValue(context.Background(), http.ServerContextKey, s.http), peerKey{}, peer)
	peer.speaksTwo = true
	peer.unused.Store(true)
	two := h2.New(values, conn, &peer.socket.Socket, h2.Options{
		Handler: s.Handler, MostHeaderBytes: mostHeaderBytes, Patience: idleTimeout, Log: s.Log,
		Take: func(head h2.Head) h2.Taker {
			peer.unused.Store(false)
			return s.Take(peer, head)
		},
		Closed: peer.socket.closed,
	})
	s.peers.Store(peer, nil)
	if err := s.Loops.Adopt(&peer.socket.Socket, two); err != nil {
		s.Log.Warn("cannot serve a connection", "error", err)
		two.Closed()
		return
	}
	peer.socket.LimitUnsent(unsentBytes)
	context.AfterFunc(peer.Leaving, two.GoAway)
}

// Recheck ends the connections whose certificates have expired, are no longer trusted, or have come to be. Only one call may run at a time.
func (s *Server) Recheck() {
	credentials, now := s.Credentials(), time.Now()
	for key := range s.peers.Range {
		peer := key.(*Peer)
		expired := peer.User != nil && !now.Before(peer.User.Until)
		if peer.checked == credentials && !expired {
			continue
		}
		peer.checked = credentials
		switch _, err := credentials.UserOf(peer.chain); {
		case peer.Fault != nil && err == nil:
			peer.hangUp()
		case peer.User != nil && err != nil, expired:
			s.Log.Warn("ending a connection, since its certificate no longer holds", "user", peer.User.GetName(), "error", err)
			peer.hangUp()
		}
	}
}

// Movable returns the peers that could be sent to another gateway, in no order. Those are the known callers that speak HTTP/2, and are not leaving yet.
func (s *Server) Movable() (peers []*Peer) {
	for key := range s.peers.Range {
		peer := key.(*Peer)
		if peer.speaksTwo && peer.Account() != 0 && peer.Leaving.Err() == nil {
			peers = append(peers, peer)
		}
	}
	return peers
}

// Connections returns how many are open.
func (s *Server) Connections() int64 { return s.connections.Load() }

// Kept leaves out the connections whose handshakes wait to begin, since those give way to new ones. In a crowd nearly all of them are spare.
func (s *Server) Kept() int64 { return max(s.Connections()-int64(s.places.Waiting()), 0) }

// Shutdown takes no more connections, tells callers to go elsewhere, and lets their requests finish until ctx ends.
func (s *Server) Shutdown(ctx context.Context) {
	_ = s.listener.Close() // an error means that it is closed
	s.leave()
	_ = s.http.Shutdown(ctx) // an error means that some have not finished
	for s.connections.Load() > 0 && pause.For(ctx, acceptRest) {
	}
	for key := range s.peers.Range {
		key.(*Peer).hangUp()
	}
}
