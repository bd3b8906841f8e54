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
	hangUp func()

	// What it was last checked against, and until when that holds. Only Watch uses these.
	against *material
	until   time.Time
}

// Hold has Watch hang up an accepted connection once the other end's certificate has expired or
// is no longer trusted. The caller releases it when it has ended.
func (s *Store) Hold(state *tls.ConnectionState, hangUp func()) (release func()) {
	if s == nil {
		return func() {}
	}
	h := &held{state: state, hangUp: hangUp}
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
		until, err := m.verify(h.state.PeerCertificates, x509.ExtKeyUsageClientAuth)
		if h.against, h.until = m, until; err != nil {
			log.Warn("ending a connection, since its certificate no longer holds", "name", Identity(h.state), "error", err)
			s.held.Delete(h)
			go h.hangUp() // which may have to write first
		}
	}
}
