package plane

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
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

// An authority signs the certificates of one drill. Each is good for a client, and for a server on loopback.
type authority struct {
	file        string // of its own certificate
	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
}

// A pair names the files of a certificate and its key.
type pair struct{ cert, key string }

func newAuthority(name, file string) (_ *authority, err error) {
	a := &authority{file: file}
	if a.key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader); err != nil {
		return nil, err
	}
	if a.certificate, err = cert.NewSelfSignedCACert(cert.Config{CommonName: name}, a.key); err != nil {
		return nil, err
	}
	return a, writeCertificate(file, a.certificate)
}

// issue returns a certificate and its key, in PEM.
func (a *authority) issue(user string, groups ...string) (certificate, keyText []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	signed, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject:   pkix.Name{CommonName: user, Organization: groups},
		NotBefore: a.certificate.NotBefore, NotAfter: time.Now().AddDate(0, 1, 0),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
		IPAddresses: []net.IP{net.ParseIP(loopback)},
	}, a.certificate, &key.PublicKey, a.key)
	if err != nil {
		return nil, nil, err
	}
	keyText, err = keyutil.MarshalPrivateKeyToPEM(key)
	return pem.EncodeToMemory(&pem.Block{Type: cert.CertificateBlockType, Bytes: signed}), keyText, err
}

// issueFiles writes path.crt and path.key.
func (a *authority) issueFiles(path, user string, groups ...string) (pair, error) {
	certificate, key, err := a.issue(user, groups...)
	if err != nil {
		return pair{}, err
	}
	files := pair{path + ".crt", path + ".key"}
	return files, errors.Join(os.WriteFile(files.cert, certificate, 0o600), os.WriteFile(files.key, key, 0o600))
}

func writeCertificate(file string, certificate *x509.Certificate) error {
	text, err := cert.EncodeCertificates(certificate)
	if err != nil {
		return err
	}
	return os.WriteFile(file, text, 0o600)
}
