package main

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/trust"
)

func TestGatewayCertsNeedTheClustersAuthorityAndKeepTheFrontProxys(t *testing.T) {
	pki := t.TempDir()
	args := []string{"certs", "gateway", "--pki", pki, "--out", t.TempDir(), "--host", "nodes.example"}
	cmd := rootCommand()
	cmd.SetOut(io.Discard)
	cmd.SetArgs(args)
	err := cmd.Execute()
	if made, _ := os.ReadDir(pki); err == nil || len(made) > 0 {
		t.Fatalf("with no authority it made %v, and returned %v", made, err)
	}
	succeed(t, "certs", "--out", pki)
	if first, second := succeed(t, args...), succeed(t, args...); !strings.Contains(first, "made") || strings.Contains(second, "made") {
		t.Fatalf("two runs printed:\n%s%s", first, second)
	}
}

func mustHave[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// checkGatewayCertificate expects a pair that an authority vouches for.
func checkGatewayCertificate(t *testing.T, stem, authorityFile, host string, usage x509.ExtKeyUsage) {
	t.Helper()
	pair, roots := mustHave(tls.LoadX509KeyPair(stem+".crt", stem+".key")), x509.NewCertPool()
	roots.AppendCertsFromPEM(mustHave(os.ReadFile(authorityFile)))
	_, err := pair.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: host, KeyUsages: []x509.ExtKeyUsage{usage}})
	if err != nil || len(pair.Leaf.ExtKeyUsage) != 1 {
		t.Errorf("%s: %v, with the usages %v", stem, err, pair.Leaf.ExtKeyUsage)
	}
}

func TestGatewayCertsAreRequestedOfAuthoritiesThatAreKeptElsewhere(t *testing.T) {
	elsewhere, pki, out := t.TempDir(), t.TempDir(), t.TempDir()
	succeed(t, "certs", "--out", elsewhere)
	succeed(t, "certs", "gateway", "--pki", elsewhere, "--out", t.TempDir(), "--host", "a") // which makes the front proxies' authority
	for _, name := range []string{"ca.crt", "front-proxy-ca.crt"} {
		mustHave(0, os.Link(filepath.Join(elsewhere, name), filepath.Join(pki, name)))
	}
	args := []string{"certs", "gateway", "--pki", pki, "--out", out, "--host", "nodes.example,192.0.2.1"}
	said := succeed(t, args...)
	wanted := []struct {
		stem, authority, host string
		usage                 x509.ExtKeyUsage
	}{
		{"tls", "ca", "192.0.2.1", x509.ExtKeyUsageServerAuth},
		{"user", "ca", "", x509.ExtKeyUsageClientAuth},
		{"proxy", "front-proxy-ca", "", x509.ExtKeyUsageClientAuth},
	}
	for _, c := range wanted {
		stem, signer := filepath.Join(out, c.stem), filepath.Join(elsewhere, c.authority)
		if !strings.Contains(said, "/"+c.authority+".crt is not here: have it sign "+stem+".csr") {
			t.Errorf("nothing says who must sign %s:\n%s", c.stem, said)
		}
		block, _ := pem.Decode(mustHave(os.ReadFile(stem + ".csr")))
		request, authority := mustHave(x509.ParseCertificateRequest(block.Bytes)), mustHave(tls.LoadX509KeyPair(signer+".crt", signer+".key"))
		mustHave(0, request.CheckSignature())
		template := &x509.Certificate{Subject: request.Subject, NotAfter: time.Now().Add(time.Hour), ExtraExtensions: request.Extensions}
		signed := mustHave(x509.CreateCertificate(rand.Reader, template, authority.Leaf, request.PublicKey, authority.PrivateKey))
		mustHave(0, os.WriteFile(stem+".crt", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}), 0o600))
	}
	succeed(t, args...) // as for a renewal, which must leave the certificates in use with their keys
	for _, c := range wanted {
		checkGatewayCertificate(t, filepath.Join(out, c.stem), filepath.Join(pki, c.authority+".crt"), c.host, c.usage)
	}
}

func TestGatewayCertsUseAnExistingAuthorityOfFrontProxies(t *testing.T) {
	pki, out := t.TempDir(), t.TempDir()
	succeed(t, "certs", "--out", pki)
	args := []string{"certs", "gateway", "--pki", pki, "--out", out, "--host", "nodes.example", "--front-proxy-ca", "aggregator-ca"}
	cmd := rootCommand()
	cmd.SetArgs(args)
	if cmd.Execute() == nil {
		t.Error("an authority that is not there was taken")
	}
	_, _, err := trust.OpenNamedAuthority(pki, "aggregator-ca")
	mustHave(0, err)
	if strings.Contains(succeed(t, args...), "made") {
		t.Error("another authority was made")
	}
	checkGatewayCertificate(t, filepath.Join(out, "proxy"), filepath.Join(pki, "aggregator-ca.crt"), "", x509.ExtKeyUsageClientAuth)
}

func TestGatewayCertsTakeTheAPIServersNames(t *testing.T) {
	pki, out := t.TempDir(), t.TempDir()
	succeed(t, "certs", "--out", pki)
	authority, _, err := trust.OpenAuthority(pki)
	mustHave(0, err)
	names, file := []string{"10.96.0.1", "fd00::1", "kubernetes.default.svc.example"}, filepath.Join(pki, "apiserver.crt")
	mustHave(0, authority.Sign(file, filepath.Join(pki, "apiserver.key"), pkix.Name{CommonName: "kube-apiserver"}, names, x509.ExtKeyUsageServerAuth))
	args := []string{"certs", "gateway", "--pki", pki, "--out", out, "--host", "nodes.example"}
	succeed(t, args...)

	mustHave(0, os.WriteFile(file, []byte("half a file"), 0o600))
	cmd := rootCommand()
	cmd.SetArgs(args)
	if cmd.Execute() == nil {
		t.Error("a renewal passed over an apiserver's certificate that it could not read")
	}
	for _, name := range append(names, "nodes.example", "kubernetes.default.svc") {
		checkGatewayCertificate(t, filepath.Join(out, "tls"), filepath.Join(pki, "ca.crt"), name, x509.ExtKeyUsageServerAuth)
	}
}
