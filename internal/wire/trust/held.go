package trust

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"time"
)

// A held connection lasts only as long as the other end's certificate would still be let in.
type held struct {
	state  *tls.ConnectionState
	usage  x509.ExtKeyUsage
	hangUp func()

	// What it was last checked against, and until when that holds. Only Watch uses these.
	against *material
	until   time.Time
}

// Hold has Watch hang up an accepted connection once the other end's certificate has expired or
// is no longer trusted, or its machine has been removed. The caller releases it when it has ended.
func (s *Store) Hold(state *tls.ConnectionState, hangUp func()) (release func()) {
	return s.hold(&held{state: state, usage: x509.ExtKeyUsageClientAuth, hangUp: hangUp})
}

// HoldDialed is Hold for a connection that this process has opened.
func (s *Store) HoldDialed(state *tls.ConnectionState, hangUp func()) (release func()) {
	return s.hold(&held{state: state, usage: x509.ExtKeyUsageServerAuth, hangUp: hangUp})
}

func (s *Store) hold(h *held) (release func()) {
	if s == nil {
		return func() {}
	}
	s.held.Store(h, nil)
	return func() { s.held.Delete(h) }
}

func (s *Store) endUntrusted(log *slog.Logger) {
	m, now := s.current.Load(), time.Now()
	for key := range s.held.Range {
		h := key.(*held)
		if h.against == m && now.Before(h.until) {
			continue
		}
		until, err := m.verify(h.state.PeerCertificates, h.usage)
		if s.Removed(h.state) {
			err = removedError(h.state)
		}
		if h.against, h.until = m, until; err != nil {
			log.Warn("ending a connection, since its certificate no longer holds", "name", Identity(h.state), "error", err)
			s.held.Delete(h)
			go h.hangUp() // which may have to write first
		}
	}
}
