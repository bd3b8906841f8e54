package trust

import (
	"crypto/tls"
	"errors"
)

// ClientTLSTo is ClientTLS for one machine. passes can refuse the common name of the server's certificate.
func (s *Store) ClientTLSTo(passes func(name string) error) *tls.Config {
	config := s.ClientTLS()
	if config != nil {
		verify := config.VerifyConnection
		config.VerifyConnection = func(state tls.ConnectionState) error {
			if err := verify(state); err != nil {
				return err
			}
			if err := passes(Identity(&state)); err != nil {
				return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
			}
			return nil
		}
	}
	return config
}

// A Dialer is what a handshake has shown of the other end. It stays empty without TLS.
type Dialer struct {
	Name    string // in its certificate
	Refusal error  // if not nil, it must be served nothing
}

// PeerTLS is ServerTLS(Peer) for one connection, whose handshake fills in from.
// A removed machine may finish the handshake, so that it can be told why it is refused.
func (s *Store) PeerTLS() (config *tls.Config, from *Dialer) {
	from = &Dialer{}
	if config = s.ServerTLS(Peer); config != nil {
		verify := config.VerifyConnection
		config.VerifyConnection = func(state tls.ConnectionState) error {
			err := verify(state)
			if from.Name = Identity(&state); errors.Is(err, errRemoved) {
				from.Refusal, err = err, nil
			}
			return err
		}
	}
	return config, from
}
