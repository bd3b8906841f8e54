package front

import (
	"context"
	"crypto/x509"
	"net"
	"time"

	"example.com/keyspace.git/internal/gateway/identity"
)

// A Peer is the other end of one connection.
type Peer struct {
	// User is nil unless it has shown a good certificate, and Fault is nil unless it has shown a bad one.
	User  *identity.User
	Fault error
	Since time.Time

	socket  *socket
	chain   []*x509.Certificate
	checked *identity.Credentials // what chain was last checked against
}

type peerKey struct{}

// PeerOf returns the peer of a request, given its context.
func PeerOf(ctx context.Context) *Peer { return ctx.Value(peerKey{}).(*Peer) }

func (p *Peer) hangUp() { _ = p.socket.Close() } // an error means that it is closed

// A socket says when it is closed, whoever has come to own it.
type socket struct {
	net.Conn
	peer   *Peer
	closed func()
}

func (s *socket) Close() error {
	defer s.closed()
	return s.Conn.Close()
}
