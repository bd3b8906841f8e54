package plane

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"time"

	"k8s.io/client-go/util/cert"
	"k8s.io/client-go/util/keyutil"
)

// An authority signs the certificates of one drill.
type authority struct {
	file        string // of its own certificate
	certificate *x509.Certificate
	key         crypto.PrivateKey
}

// A pair names the files of a certificate and its key.
type pair struct{ cert, key string }

// A holder may use its certificate as a client, and as a server on its hosts.
type holder struct {
	name          string
	groups, hosts []string
}

func newAuthority(name string, files pair) (*authority, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	certificate, err := cert.NewSelfSignedCACert(cert.Config{CommonName: name, NotBefore: time.Now().Add(-time.Hour)}, key)
	if err != nil {
		return nil, err
	}
	return &authority{files.cert, certificate, key}, files.write(inPEM(certificate.Raw, key))
}

func openAuthority(files pair) (*authority, error) {
	loaded, err := tls.LoadX509KeyPair(files.cert, files.key)
	return &authority{files.cert, loaded.Leaf, loaded.PrivateKey}, err
}

// issue returns a certificate and its key, in PEM.
func (a *authority) issue(h holder) (certificate, keyText []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: h.name, Organization: h.groups},
		NotBefore: a.certificate.NotBefore, NotAfter: time.Now().AddDate(0, 1, 0),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}
	for _, host := range h.hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	signed, err := x509.CreateCertificate(rand.Reader, template, a.certificate, &key.PublicKey, a.key)
	if err != nil {
		return nil, nil, err
	}
	return inPEM(signed, key)
}

func (a *authority) issueFiles(files pair, h holder) error { return files.write(a.issue(h)) }

func inPEM(signed []byte, key *ecdsa.PrivateKey) (certificate, keyText []byte, err error) {
	keyText, err = keyutil.MarshalPrivateKeyToPEM(key)
	return pem.EncodeToMemory(&pem.Block{Type: cert.CertificateBlockType, Bytes: signed}), keyText, err
}

// write takes the result of making a certificate.
func (p pair) write(certificate, key []byte, err error) error {
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(p.cert, certificate, 0o600), os.WriteFile(p.key, key, 0o600))
}
