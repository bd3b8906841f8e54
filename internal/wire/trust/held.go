package trust

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"slices"
	"time"
)

// A held connection lasts only as long as the other end's certificate would still be let in.
type held struct {
	state  *tls.ConnectionState
	usage  x509.ExtKeyUsage
	role   Role // when it was first held
	hangUp func()

	// What it was last checked against, and until when that holds. Only Watch uses these.
	against  *material
	outcasts *Outcasts
	until    time.Time
}

// Hold has Watch hang up an accepted connection once the other end's certificate has expired or
// is no longer trusted, or has lost its role. If Recheck fails, it hangs up before it returns. The caller releases it when it has ended.
func (s *Store) Hold(state *tls.ConnectionState, hangUp func()) (release func()) {
	if s.Recheck(state) != nil {
		hangUp()
		return func() {}
	}
	return s.hold(&held{state: state, usage: x509.ExtKeyUsageClientAuth, hangUp: hangUp})
}

// heldWithin is well over the time for which any server lets a new connection stay silent.
const heldWithin = time.Minute

// Recheck fails if an accepted connection's certificate has expired or lost its authority since the handshake, and Watch may not have seen that.
// It verifies the chain again only if either can have happened.
func (s *Store) Recheck(state *tls.ConnectionState) error {
	if s == nil {
		return nil
	}
	m, now := s.current.Load(), time.Now()
	expired := func(c *x509.Certificate) bool { return now.After(c.NotAfter) }
	if now.Sub(m.since) > heldWithin && now.Before(m.until) && !slices.ContainsFunc(state.PeerCertificates, expired) {
		return nil
	}
	_, err := m.verify(state.PeerCertificates, x509.ExtKeyUsageClientAuth)
	return err
}

// HoldDialed is Hold for a connection that this process has opened.
func (s *Store) HoldDialed(state *tls.ConnectionState, hangUp func()) (release func()) {
	return s.hold(&held{state: state, usage: x509.ExtKeyUsageServerAuth, hangUp: hangUp})
}

func (s *Store) hold(h *held) (release func()) {
	if s == nil {
		return func() {}
	}
	h.role = s.roleOf(h.state)
	s.held.Store(h, nil)
	return func() { s.held.Delete(h) }
}

func (s *Store) endUntrusted(log *slog.Logger) {
	m, outcasts, now := s.current.Load(), s.outcasts.Load(), time.Now()
	for key := range s.held.Range {
		h := key.(*held)
		var err error
		if h.against != m || !now.Before(h.until) {
			h.until, err = m.verify(h.state.PeerCertificates, h.usage)
		} else if h.outcasts == outcasts {
			continue
		}
		if s.Removed(h.state) {
			err = removedError(h.state)
		} else if s.roleOf(h.state) < h.role {
			err = fmt.Errorf("a rule has taken away its role %s", h.role)
		}
		if h.against, h.outcasts = m, outcasts; err != nil {
			log.Warn("ending a connection, since its certificate no longer holds", "name", Identity(h.state), "error", err)
			s.held.Delete(h)
			go h.hangUp() // which may have to write first
		}
	}
}
