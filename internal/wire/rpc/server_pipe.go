package rpc

import (
	"context"
	"io"
	"net"
	"time"

	"golang.org/x/net/http2"
)

// Pipe returns a plaintext HTTP/2 connection to the server from within its process, whose calls
// have the certificate of as. A handler may use it to make calls on its client's behalf.
func (s *Server) Pipe(as *Peer) net.Conn {
	near, far := net.Pipe()
	peer, closeFar := Peer{ID: lastPeerID.Add(1), TLS: as.TLS}, func() { _ = far.Close() }
	s.starting.Lock()
	defer s.starting.Unlock()
	if s.draining.Err() != nil {
		closeFar()
		return near
	}
	s.running.Go(func() {
		defer closeFar()
		defer context.AfterFunc(s.stopping, closeFar)()
		greetTimer := time.AfterFunc(s.limits.handshake, closeFar)
		defer greetTimer.Stop()
		if _, err := io.CopyN(io.Discard, far, int64(len(http2.ClientPreface))); err == nil {
			s.newConn(far, far, peer, greetTimer).serve()
		}
	})
	return near
}
