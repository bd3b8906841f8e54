package trust

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
)

func TestARemovedMachineIsOnlyAMonitor(t *testing.T) {
	a, list := newAuthority(t), filepath.Join(t.TempDir(), "removed")
	if err := os.WriteFile(list, []byte("gone\nx\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	server := must(Open(new(must(a.Issue(Peer, "x"))).ShuttingOut(list)))
	gone, namesake := must(Open(new(must(a.Issue(Peer, "gone"))))), must(Open(new(must(a.Issue(Admin, "gone")))))
	for port := Client; port <= Peer; port++ {
		if err := handshake(t, server.ServerTLS(port), gone.ClientTLS()); (err == nil) != (port == Monitor) {
			t.Errorf("on a port for a %s: %v", port, err)
		}
	}
	if handshake(t, gone.ServerTLS(Peer), server.ClientTLS()) == nil {
		t.Error("it was taken for a server")
	}
	if err := handshake(t, server.ServerTLS(Admin), namesake.ClientTLS()); err != nil {
		t.Error("an administrator of that name:", err)
	}
	if err := handshake(t, server.ServerTLS(Peer), server.ClientTLS()); err != nil {
		t.Error("a certificate that machines share:", err)
	}
}

func TestARemovedMachineThatPeersNoLongerNamesIsNoClient(t *testing.T) {
	a, dir := newAuthority(t), t.TempDir()
	list := filepath.Join(dir, "removed")
	if err := os.WriteFile(list, []byte("store 1\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	own := must(a.Issue(Peer, "x"))
	server := must(Open(own.ShuttingOut(list)))
	for ofMachine, usages := range map[bool][]x509.ExtKeyUsage{true: {x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth}, false: {x509.ExtKeyUsageClientAuth}} {
		files := Config{CA: own.CA, Cert: filepath.Join(dir, "crt"), Key: filepath.Join(dir, "key")}
		if err := a.Sign(files.Cert, files.Key, pkix.Name{CommonName: "store 1"}, nil, usages...); err != nil {
			t.Fatal(err)
		}
		if err := handshake(t, server.ServerTLS(Client), must(Open(&files)).ClientTLS()); (err != nil) != ofMachine {
			t.Errorf("with the usages %v: %v", usages, err)
		}
	}
}

func TestOnlyTheHolderOfARemovedKeyIsHeardOut(t *testing.T) {
	a, list := newAuthority(t), filepath.Join(t.TempDir(), "removed")
	if err := os.WriteFile(list, []byte("gone\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	server := must(Open(new(must(a.Issue(Peer, "x"))).ShuttingOut(list)))
	pairOf := func(a *Authority, role Role) tls.Certificate {
		return must(Open(new(must(a.Issue(role, "gone"))))).current.Load().pair
	}
	gone, member := pairOf(a, Peer), server.current.Load().pair
	for name, c := range map[string]struct {
		pair           tls.Certificate
		heard, refused bool
	}{
		"a member":               {member, true, false},
		"a removed machine":      {gone, true, true},
		"its certificate alone":  {pair: tls.Certificate{Certificate: gone.Certificate, PrivateKey: member.PrivateKey}},
		"another authority's":    {pair: pairOf(newAuthority(t), Peer)},
		"a monitor of that name": {pair: pairOf(a, Monitor)},
	} {
		config, from := server.PeerTLS()
		err := handshake(t, config, &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{c.pair}})
		if (err == nil) != c.heard || c.heard && (from.Refusal != nil) != c.refused {
			t.Errorf("%s: the handshake gave %v, and the refusal is %v", name, err, from.Refusal)
		}
	}
}

func TestADialedConnectionEndsWithItsServersCertificate(t *testing.T) {
	a := newAuthority(t)
	dialer, ended := open(a, Peer), make(chan string, 2)
	for name, server := range map[string]*Store{"trusted": open(a, Peer), "untrusted": open(newAuthority(t), Peer)} {
		state := &tls.ConnectionState{PeerCertificates: []*x509.Certificate{server.current.Load().pair.Leaf}}
		defer dialer.HoldDialed(state, func() { ended <- name })()
	}
	dialer.endUntrusted(slog.New(slog.DiscardHandler))
	left := 0
	for range dialer.held.Range {
		left++
	}
	if left != 1 {
		t.Fatalf("%d connections are left", left)
	}
	if name := <-ended; name != "untrusted" {
		t.Errorf("the %s one ended", name)
	}
}
