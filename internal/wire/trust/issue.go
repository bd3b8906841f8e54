package trust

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
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"example.com/keyspace.git/internal/wire/inplace"
)

const (
	authorityLife   = 10 * 365 * 24 * time.Hour
	certificateLife = 2 * 365 * 24 * time.Hour
	clockSkew       = time.Hour // certificates are dated back by this much
)

// namePattern keeps a certificate's name usable as part of a file's.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:@-]{0,199}$`)

// An Authority issues certificates into its directory, as Files lays them out.
type Authority struct {
	dir  string
	cert *x509.Certificate
	key  crypto.PrivateKey
}

// OpenAuthority uses the ca.crt and ca.key in dir, and makes them if neither
// exists. The certificate for the key must come first in ca.crt.
func OpenAuthority(dir string) (a *Authority, created bool, err error) {
	return OpenNamedAuthority(dir, "ca")
}

// OpenNamedAuthority is OpenAuthority for the files STEM.crt and STEM.key.
func OpenNamedAuthority(dir, stem string) (a *Authority, created bool, err error) {
	certFile, keyFile := filepath.Join(dir, stem+".crt"), filepath.Join(dir, stem+".key")
	if created = missing(certFile) && missing(keyFile); created {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return nil, false, err
		}
		template := &x509.Certificate{
			// A name of its own lets an old and a new authority share a bundle.
			Subject:  pkix.Name{CommonName: "Keyspace CA " + rand.Text()[:8]},
			NotAfter: time.Now().Add(authorityLife), KeyUsage: x509.KeyUsageCertSign,
			BasicConstraintsValid: true, IsCA: true, MaxPathLenZero: true,
		}
		if err := write(template, nil, certFile, keyFile); err != nil {
			return nil, false, err
		}
	}
	pair, err := readPair(certFile, keyFile)
	if err != nil {
		return nil, false, fmt.Errorf("the authority in %s cannot issue certificates: %w", dir, err)
	}
	if end := pair.Leaf.NotAfter; end.Before(time.Now()) {
		return nil, false, fmt.Errorf("the authority in %s ended on %s: make a new one in another directory", dir, end.Format(time.DateOnly))
	}
	return &Authority{dir, pair.Leaf, pair.PrivateKey}, created, nil
}

func readPair(certFile, keyFile string) (tls.Certificate, error) {
	cert, certErr := readPEM(certFile)
	key, keyErr := readPEM(keyFile)
	if err := errors.Join(certErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(cert, key)
}

// A Holder is whom a certificate is for. Hosts are a peer's names and addresses.
type Holder struct {
	Role  Role
	Name  string
	Hosts []string
}

// Holders describes the certificates that are in the directory.
func (a *Authority) Holders() (holders []Holder, err error) {
	entries, err := os.ReadDir(a.dir)
	for _, entry := range entries {
		for role := Client; role <= Peer; role++ {
			rest, hasRole := strings.CutPrefix(entry.Name(), role.String()+"-")
			name, isCertificate := strings.CutSuffix(rest, ".crt")
			if !hasRole || !isCertificate {
				continue
			}
			cert, err := readCertificate(Files(a.dir, role, name).Cert)
			if err != nil {
				return nil, err
			}
			h := Holder{role, name, cert.DNSNames}
			for _, ip := range cert.IPAddresses {
				h.Hosts = append(h.Hosts, ip.String())
			}
			holders = append(holders, h)
		}
	}
	return holders, err
}

func readCertificate(name string) (*x509.Certificate, error) {
	text, err := readPEM(name)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%s holds no certificate", name)
	}
	return x509.ParseCertificate(block.Bytes)
}

// End returns when a certificate that is issued now ends, and whether the authority's own end cuts it short.
func (a *Authority) End() (end time.Time, cutShort bool) {
	if end = time.Now().Add(certificateLife); a.cert.NotAfter.Before(end) {
		return a.cert.NotAfter, true
	}
	return end, false
}

// Issue writes a certificate and a new key, over any earlier ones. A peer's is
// also a server's, for the given host names and addresses.
func (a *Authority) Issue(role Role, name string, hosts ...string) (Config, error) {
	if !namePattern.MatchString(name) {
		return Config{}, fmt.Errorf("the name %q may hold only letters, digits and . _ : @ -", name)
	}
	usages := []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	if role == Peer {
		usages = append(usages, x509.ExtKeyUsageServerAuth)
	}
	files := Files(a.dir, role, name)
	return files, a.Sign(files.Cert, files.Key, pkix.Name{CommonName: name, OrganizationalUnit: []string{role.unit()}}, hosts, usages...)
}

// Sign writes a certificate for any subject, and a new key.
func (a *Authority) Sign(certFile, keyFile string, subject pkix.Name, hosts []string, usages ...x509.ExtKeyUsage) error {
	end, _ := a.End()
	template := &x509.Certificate{Subject: subject, NotAfter: end, KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: usages}
	template.DNSNames, template.IPAddresses = splitHosts(hosts)
	return write(template, a, certFile, keyFile)
}

func splitHosts(hosts []string) (names []string, addresses []net.IP) {
	for _, host := range hosts {
		ip := net.ParseIP(host)
		if ip != nil {
			addresses = append(addresses, ip)
		} else {
			names = append(names, host)
		}
	}
	return names, addresses
}

// write makes a key and its certificate, which signs itself if issuer is nil.
func write(template *x509.Certificate, issuer *Authority, certFile, keyFile string) error {
	key, err := newKey()
	if err != nil {
		return err
	}
	if issuer == nil {
		issuer = &Authority{cert: template, key: key}
	}
	template.NotBefore = time.Now().Add(-clockSkew)
	certDER, err := x509.CreateCertificate(rand.Reader, template, issuer.cert, key.Public(), issuer.key)
	if err != nil {
		return err
	}
	err = writeKey(keyFile, key)
	if err != nil {
		return err
	}
	return inplace.Write(certFile, pem.EncodeToMemory(&pem.Block{Type: certificateBlock, Bytes: certDER}), 0o644)
}

func newKey() (crypto.Signer, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

func writeKey(name string, key crypto.PrivateKey) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return inplace.Write(name, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), 0o600)
}

func missing(name string) bool {
	_, err := os.Stat(name)
	return errors.Is(err, fs.ErrNotExist)
}
