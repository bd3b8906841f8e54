package trust

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
)

// ShuttingOut returns c with a file that names the machines which the cluster has dropped, one on each line. It returns nil if c is nil.
// Their certificates are good only for what a monitor may do.
func (c *Config) ShuttingOut(file string) *Config {
	if c == nil {
		return nil
	}
	own := *c
	own.removedFile = file
	return &own
}

// Outcasts are those whose certificates have lost their roles.
type Outcasts struct {
	Machines []string // beside those in the file of ShuttingOut
	People   []string // administrators and monitors, by common name. An administrator is left with a client's role
}

// ShutOut replaces the store's Outcasts.
func (s *Store) ShutOut(o Outcasts) {
	if s != nil {
		s.outcasts.Store(&o)
	}
}

func (c *Config) readRemoved() ([]string, error) {
	text, err := os.ReadFile(c.removedFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read the list of removed machines: %w", err)
	}
	return strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' }), nil
}

// isRemoved goes by the common name. One that is in this process's own certificate is one that machines share.
func (s *Store) isRemoved(cert *x509.Certificate) bool {
	m, name := s.current.Load(), cert.Subject.CommonName
	listed := slices.Contains(m.removed, name) || slices.Contains(s.outcasts.Load().Machines, name)
	return listed && s.mayBeOfMachine(cert) && name != m.pair.Leaf.Subject.CommonName
}

// mayBeOfMachine spares a person or a client that only has a dropped machine's name. A machine's certificate
// has no role left once `peers` stops naming it, and is then known by being a server's too.
func (s *Store) mayBeOfMachine(cert *x509.Certificate) bool {
	usages := cert.ExtKeyUsage
	serves := len(usages) == 0 || slices.Contains(usages, x509.ExtKeyUsageServerAuth) || slices.Contains(usages, x509.ExtKeyUsageAny)
	role := s.config.roleOf(cert)
	return role == Peer || role == Client && serves
}

// Name returns the common name of the certificate in use, or "" without TLS.
func (s *Store) Name() string {
	if s == nil {
		return ""
	}
	return s.current.Load().pair.Leaf.Subject.CommonName
}

// Removed reports whether the other end of a connection is a machine that the cluster has dropped.
func (s *Store) Removed(state *tls.ConnectionState) bool {
	return s != nil && state != nil && s.isRemoved(state.PeerCertificates[0])
}

// roleOf returns what the other end of a connection may do.
func (s *Store) roleOf(state *tls.ConnectionState) Role {
	if s.Removed(state) {
		return Monitor
	}
	role := s.config.roleOf(state.PeerCertificates[0])
	switch {
	case role == Peer || !slices.Contains(s.outcasts.Load().People, Identity(state)):
		return role
	case role.includes(Client):
		return Client
	}
	return none
}

var errRemoved = errors.New("has been removed from the cluster")

func removedError(state *tls.ConnectionState) error {
	return fmt.Errorf("the machine %q %w", Identity(state), errRemoved)
}
