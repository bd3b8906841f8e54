package front

import (
	"container/list"
	"context"
	"crypto/x509"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/gateway/identity"
	"example.com/keyspace.git/internal/gateway/poll"
	"example.com/keyspace.git/internal/wire/greeting"
)

// A Peer is the other end of one connection.
type Peer struct {
	// User is nil unless it has shown a good certificate, and Fault is nil unless it has shown a bad one.
	User  *identity.User
	Fault error
	Since time.Time
	// IP is the connection's. Behind is the caller's, if a load balancer has stated that. Anybody can state one, as anybody can send X-Forwarded-For, so it never replaces IP.
	IP, Behind string
	// Introducing says which of its requests wait for a token to be judged, with no room of their own.
	Introducing struct{ Lease, Other atomic.Bool }
	// Leaving ends when it is sent away, or its connection ends. Watches counts those that it has open.
	Leaving context.Context
	Watches atomic.Int32
	// HeldAnswers counts those to its Events that wait for the link.
	HeldAnswers atomic.Int32

	sendAway  context.CancelFunc
	account   atomic.Uint64 // of a known caller on it, or 0
	ofNode    atomic.Bool   // it is counted as a node's
	speaksTwo bool
	unused    atomic.Bool // it speaks HTTP/2, and has sent no request yet
	socket    *socket
	server    *Server
	place     atomic.Pointer[list.Element] // among the strangers, or nil
	holding   holding
	rhythm    rhythm
	chain     []*x509.Certificate
	checked   *identity.Credentials // what chain was last checked against
}

type peerKey struct{}

// PeerOf returns the peer of a request, given its context.
func PeerOf(ctx context.Context) *Peer { return ctx.Value(peerKey{}).(*Peer) }

// Known says that the peer has sent a request of a known caller. The connection counts against the first of those, or the first node.
func (p *Peer) Known(caller identity.Caller) {
	s := p.server
	if s == nil { // it has no connection
		return
	}
	s.strangers.remove(p)
	first := p.account.Load() == 0 && p.account.CompareAndSwap(0, caller.ID)
	firstNode := caller.Node && !p.ofNode.Load() && !p.ofNode.Swap(true)
	if !first && !firstNode {
		return
	}
	if loser := s.holders.add(p, caller); loser != nil {
		go func() { // since this may be a poll loop
			loser.hangUp()
			s.crowdedLog.Do(func() {
				s.Log.Warn("connections are at their limit, so the user that holds most loses some", "address", loser.Addresses())
			})
		}()
	}
}

// Account returns the ID of the first known caller on the connection, or 0.
func (p *Peer) Account() uint64 { return p.account.Load() }

// Addresses returns those that the gateway adds to X-Forwarded-For.
func (p *Peer) Addresses() string {
	if p.Behind == "" {
		return p.IP
	}
	return p.Behind + ", " + p.IP
}

// Socket returns that of the connection.
func (p *Peer) Socket() *poll.Socket { return &p.socket.Socket }

// SendAway tells the caller to make its next requests on a new connection. This one ends once those under way have.
func (p *Peer) SendAway() { p.sendAway() }

func (p *Peer) hangUp() { _ = p.socket.Close() } // an error means that it is closed

// A socket says when it is closed, whoever has come to own it.
type socket struct {
	poll.Socket
	peer     *Peer
	closed   func()
	greeting *greeting.Greeting // until the handshake is done
	opening  opening
}

func (s *socket) Read(p []byte) (int, error) {
	if s.greeting == nil {
		return s.Socket.Read(p)
	}
	return s.greeting.Read(&s.opening, p)
}

func (s *socket) Write(p []byte) (int, error) {
	if s.greeting != nil {
		s.greeting.Answered()
	}
	return s.Socket.Write(p)
}

func (s *socket) Close() error {
	defer s.closed()
	return s.Socket.Close()
}
