package main

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/wire/trust"
)

func TestRenewalKeepsAddedClientsAndHosts(t *testing.T) {
	dir := t.TempDir()
	certs := func(args ...string) {
		cmd := certsCommand()
		cmd.SetOut(io.Discard)
		cmd.SetArgs(append(args, "--out", dir))
		if err := cmd.Execute(); err != nil {
			t.Fatal(err)
		}
	}
	read := func(role trust.Role, name string) *x509.Certificate {
		files := trust.Files(dir, role, name)
		pair, err := tls.LoadX509KeyPair(files.Cert, files.Key)
		if err != nil {
			t.Fatal(err)
		}
		return pair.Leaf
	}
	certs("--client", "dashboard", "--host", "balancer.example,192.0.2.1")
	old := read(trust.Client, "dashboard")
	certs("--renew")
	if read(trust.Client, "dashboard").Equal(old) {
		t.Error("the added client was not renewed")
	}
	for _, host := range []string{"balancer.example", "192.0.2.1", "localhost"} {
		if err := read(trust.Peer, "local").VerifyHostname(host); err != nil {
			t.Error(err)
		}
	}
}

func TestCertsAddsAHostAndKeepsTheRest(t *testing.T) {
	dir := t.TempDir()
	succeed(t, "certs", "--out", dir, "--host", "first.example,2001:DB8::1")
	out := succeed(t, "certs", "--out", dir, "--host", "second.example")
	if strings.Count(out, "wrote") != 1 {
		t.Errorf("want only the machine's certificate written, got:\n%s", out)
	}
	files := trust.Files(dir, trust.Peer, "local")
	pair, err := tls.LoadX509KeyPair(files.Cert, files.Key)
	if err != nil {
		t.Fatal(err)
	}
	for _, host := range []string{"first.example", "second.example", "2001:db8::1"} {
		if err := pair.Leaf.VerifyHostname(host); err != nil {
			t.Error(err)
		}
	}
	if out := succeed(t, "certs", "--out", dir, "--host", "second.example,2001:DB8::1"); out != "" {
		t.Errorf("nothing was lacking, yet:\n%s", out)
	}
}
