// Package trust gives every connection mutual TLS, tells clients from peers and
// administrators, and issues certificates.
//
// A Store's tls.Configs look up the certificate and the authorities at each
// handshake, so both rotate without a restart. Open connections
// are handed to Hold or HoldDialed, to have them checked again. A Store is safe for concurrent use, and a nil
// Store stands for plaintext.
package trust

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/wire/pause"
)

const reloadInterval = time.Second

// A Store holds one process's certificate and the authorities that it trusts.
type Store struct {
	config   Config
	current  atomic.Pointer[material]
	outcasts atomic.Pointer[Outcasts]
	held     sync.Map // a set of *held
}

// material is one consistent reading of the files.
type material struct {
	pem   [3][]byte // authorities, certificate, key
	roots *x509.CertPool
	pair  tls.Certificate
	until time.Time // when the certificate ends, or one that vouches for it
	since time.Time // when it replaced another, if it did

	removed []string // see ShuttingOut
}

// Open reads the files that config names. For a nil config it returns a nil Store.
func Open(config *Config) (*Store, error) {
	if config == nil {
		return nil, nil
	}
	s := &Store{config: *config}
	s.ShutOut(Outcasts{})
	if _, err := s.Reload(); err != nil {
		return nil, err
	}
	return s, nil
}

// readPEM drops the byte order mark that some editors write, behind which the first block would pass for a comment.
func readPEM(name string) ([]byte, error) {
	text, err := os.ReadFile(name)
	return bytes.ReplaceAll(text, []byte("\ufeff"), nil), err
}

// Reload reads the files again. After an error the last good ones stay in use.
func (s *Store) Reload() (changed bool, err error) {
	removed, err := s.config.readRemoved()
	if err != nil {
		return false, err
	}
	if old := s.current.Load(); old != nil && !slices.Equal(old.removed, removed) { // whatever becomes of the other files
		m := *old
		m.removed = removed
		s.current.Store(&m)
	}
	m := material{removed: removed}
	for i, name := range []string{s.config.CA, s.config.Cert, s.config.Key} {
		if m.pem[i], err = readPEM(name); err != nil {
			return false, fmt.Errorf("read TLS file: %w", err)
		}
	}
	old := s.current.Load()
	if old != nil && slices.EqualFunc(old.pem[:], m.pem[:], bytes.Equal) {
		return false, nil
	}
	authorities, err := parseCertificates(m.pem[0])
	if err != nil {
		return false, fmt.Errorf("%s: %w", s.config.CA, err)
	}
	m.roots = pool(authorities)
	chain, err := parseCertificates(m.pem[1])
	if err != nil {
		return false, fmt.Errorf("%s: %w", s.config.Cert, err)
	}
	if m.pair, err = tls.X509KeyPair(m.pem[1], m.pem[2]); err != nil {
		return false, fmt.Errorf("%s and %s: %w", s.config.Cert, s.config.Key, err)
	}
	if err := s.checkOwn(&m, chain, old); err != nil {
		return false, fmt.Errorf("%s, checked against %s: %w", s.config.Cert, s.config.CA, err)
	}
	if old != nil {
		m.since = time.Now()
	}
	s.current.Store(&m)
	return true, nil
}

// checkOwn refuses a certificate that the rest of the cluster would refuse.
func (s *Store) checkOwn(m *material, chain []*x509.Certificate, old *material) (err error) {
	role := s.config.roleOf(chain[0])
	if old != nil && role != s.config.roleOf(old.pair.Leaf) {
		return fmt.Errorf("its role has changed to %s", role)
	}
	if role == Peer {
		if _, err := m.verify(chain, x509.ExtKeyUsageServerAuth); err != nil {
			return err
		}
	}
	m.until, err = m.verify(chain, x509.ExtKeyUsageClientAuth)
	return err
}

// Watch reloads the files every second until ctx ends, and logs each change and each new problem. It also checks the held connections.
func (s *Store) Watch(ctx context.Context, log *slog.Logger) {
	if s == nil {
		return
	}
	for reported := ""; pause.For(ctx, pause.ToBeat(reloadInterval)); {
		switch changed, err := s.Reload(); {
		case err == nil && (changed || reported != ""):
			reported = ""
			log.Info("TLS files loaded", "expires", s.Expiry())
		case err != nil && err.Error() != reported:
			reported = err.Error()
			log.Error("TLS files are unusable, so the last good ones stay in use", "error", err)
		}
		s.endUntrusted(log)
	}
}

// Expiry returns when the certificate in use ends, or its authority or an intermediate if that is sooner. s must not be nil.
func (s *Store) Expiry() time.Time { return s.current.Load().until }

// Role returns the role of the certificate in use. s must not be nil.
func (s *Store) Role() Role { return s.config.roleOf(s.current.Load().pair.Leaf) }

// Covers reports whether a client that dials an endpoint would take the certificate in use for that host's.
func (s *Store) Covers(endpoint string) bool {
	host, _, _ := net.SplitHostPort(endpoint) // no host is covered by none
	return s == nil || s.current.Load().pair.Leaf.VerifyHostname(host) == nil
}

// ServerTLS returns a new config that admits only certificates that may act in
// one of the allowed roles. The caller may set NextProtos on it.
func (s *Store) ServerTLS(allowed ...Role) *tls.Config {
	if s == nil {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		// ClientCAs could not change later, so VerifyConnection checks the chain. It also runs on resumption.
		ClientAuth:       tls.RequireAnyClientCert,
		VerifyConnection: s.verifier(x509.ExtKeyUsageClientAuth, allowed),
		GetCertificate:   func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &s.current.Load().pair, nil },
	}
}

// ClientTLS returns a new config for connecting to any process of the cluster.
// The server must be a peer. ClientTLSTo also checks which.
func (s *Store) ClientTLS() *tls.Config {
	if s == nil {
		return nil
	}
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, // RootCAs could not change later, so VerifyConnection checks the chain
		VerifyConnection:   s.verifier(x509.ExtKeyUsageServerAuth, []Role{Peer}),
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &s.current.Load().pair, nil
		},
	}
}

// Allows reports whether the other end of an accepted connection may act in role.
func (s *Store) Allows(state *tls.ConnectionState, role Role) bool {
	return s == nil || state != nil && s.roleOf(state).includes(role)
}

// SameMachine reports whether a connection came over the loopback interface, as one from the server's own address does.
func SameMachine(local net.Addr, remote string) bool {
	from, err := netip.ParseAddrPort(remote)
	to, ok := local.(*net.TCPAddr)
	return err == nil && (from.Addr().IsLoopback() || ok && from.Addr() == to.AddrPort().Addr().Unmap())
}

// Identity returns the common name of the other end's certificate, or "" on a plaintext connection.
func Identity(state *tls.ConnectionState) string {
	if state == nil || len(state.PeerCertificates) == 0 {
		return ""
	}
	return state.PeerCertificates[0].Subject.CommonName
}

func (s *Store) verifier(usage x509.ExtKeyUsage, allowed []Role) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error {
		if _, err := s.current.Load().verify(state.PeerCertificates, usage); err != nil {
			return err
		}
		if role := s.roleOf(&state); !slices.ContainsFunc(allowed, role.includes) {
			if s.Removed(&state) {
				return removedError(&state)
			}
			return fmt.Errorf("the certificate of %q has the role %s, and this connection needs one of %v", Identity(&state), role, allowed)
		}
		return nil
	}
}

func (m *material) verify(chain []*x509.Certificate, usage x509.ExtKeyUsage) (until time.Time, err error) {
	return Verify(chain, m.roots, usage)
}

// Verify returns until when a chain stays good.
func Verify(chain []*x509.Certificate, roots *x509.CertPool, usage x509.ExtKeyUsage) (until time.Time, err error) {
	if len(chain) == 0 {
		return until, errors.New("no certificate was presented")
	}
	paths, err := chain[0].Verify(x509.VerifyOptions{Roots: roots, Intermediates: pool(chain[1:]), KeyUsages: []x509.ExtKeyUsage{usage}})
	for _, path := range paths {
		if first := slices.MinFunc(path, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }); first.NotAfter.After(until) {
			until = first.NotAfter
		}
	}
	return until, err
}

func pool(certs []*x509.Certificate) *x509.CertPool {
	p := x509.NewCertPool()
	for _, cert := range certs {
		p.AddCert(cert)
	}
	return p
}

// parseCertificates refuses a file that is cut short, where the standard
// library would take the certificates before the cut.
func parseCertificates(text []byte) ([]*x509.Certificate, error) {
	var der []byte
	block, rest := pem.Decode(text)
	for ; block != nil; block, rest = pem.Decode(rest) {
		if block.Type == certificateBlock {
			der = append(der, block.Bytes...)
		}
	}
	if len(der) == 0 || bytes.HasPrefix(bytes.TrimSpace(rest), []byte("-")) {
		return nil, errors.New("not a complete list of PEM certificates")
	}
	return x509.ParseCertificates(der)
}
