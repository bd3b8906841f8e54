package trust

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"fmt"

	"example.com/keyspace.git/internal/wire/inplace"
)

// These are from RFC 5280. Package x509 writes them in certificates, but not in requests.
var (
	extendedKeyUsageID = asn1.ObjectIdentifier{2, 5, 29, 37}
	usageIDs           = map[x509.ExtKeyUsage]asn1.ObjectIdentifier{
		x509.ExtKeyUsageServerAuth: {1, 3, 6, 1, 5, 5, 7, 3, 1},
		x509.ExtKeyUsageClientAuth: {1, 3, 6, 1, 5, 5, 7, 3, 2},
	}
)

// WriteRequest asks an authority that is kept elsewhere for what Sign would write, for a server or for a client.
// It makes a key only if there is none, so a certificate that is in use stays good until the new one has been signed.
func WriteRequest(requestFile, keyFile string, subject pkix.Name, hosts []string, usage x509.ExtKeyUsage) error {
	key, err := openKey(keyFile)
	if err != nil {
		return err
	}
	usages, err := asn1.Marshal([]asn1.ObjectIdentifier{usageIDs[usage]})
	if err != nil {
		return err
	}
	template := &x509.CertificateRequest{Subject: subject, ExtraExtensions: []pkix.Extension{{Id: extendedKeyUsageID, Value: usages}}}
	template.DNSNames, template.IPAddresses = splitHosts(hosts)
	der, err := x509.CreateCertificateRequest(rand.Reader, template, key)
	if err != nil {
		return err
	}
	return inplace.Write(requestFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE REQUEST", Bytes: der}), 0o644)
}

func openKey(name string) (crypto.PrivateKey, error) {
	if missing(name) {
		key, err := newKey()
		if err != nil {
			return nil, err
		}
		return key, writeKey(name, key)
	}
	text, err := readPEM(name)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%s holds no key", name)
	}
	key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return key, nil
}
