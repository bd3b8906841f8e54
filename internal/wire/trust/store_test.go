package trust

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newAuthority(t *testing.T) *Authority {
	a, _, err := OpenAuthority(t.TempDir())
	return must(a, err)
}

func open(a *Authority, role Role) *Store {
	files := must(a.Issue(role, "x"))
	return must(Open(&files))
}

// handshake returns the errors of both ends.
func handshake(t *testing.T, server, client *tls.Config) error {
	listener := must(tls.Listen("tcp", "127.0.0.1:0", server))
	defer listener.Close()
	accepted := make(chan error, 1)
	go func() {
		conn := must(listener.Accept())
		defer conn.Close()
		_, err := conn.Write([]byte{1})
		accepted <- err
	}()
	conn, err := (&tls.Dialer{Config: client}).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err == nil {
		defer conn.Close()
		_, err = conn.Read(make([]byte, 1))
	}
	return errors.Join(err, <-accepted)
}

func TestRoles(t *testing.T) {
	a := newAuthority(t)
	server := open(a, Peer)
	for role, may := range map[Role][]Role{
		Client: {Client}, Monitor: {Monitor}, Admin: {Client, Monitor, Admin}, Peer: {Client, Monitor, Admin, Peer},
	} {
		client := open(a, role)
		for port := Client; port <= Peer; port++ {
			if err := handshake(t, server.ServerTLS(port), client.ClientTLS()); (err == nil) != slices.Contains(may, port) {
				t.Errorf("a %s on a port for a %s: %v", role, port, err)
			}
		}
		if err := handshake(t, client.ServerTLS(Client), server.ClientTLS()); (err == nil) != (role == Peer) {
			t.Errorf("a %s as a server: %v", role, err)
		}
	}
}

func TestStrangersAreRefused(t *testing.T) {
	ours, theirs := open(newAuthority(t), Peer), open(newAuthority(t), Peer)
	if handshake(t, ours.ServerTLS(Client), &tls.Config{InsecureSkipVerify: true}) == nil {
		t.Error("a client with no certificate got in")
	}
	trusting := &tls.Config{InsecureSkipVerify: true, GetClientCertificate: theirs.ClientTLS().GetClientCertificate}
	if handshake(t, ours.ServerTLS(Client), trusting) == nil {
		t.Error("another authority's client got in")
	}
	if handshake(t, &tls.Config{GetCertificate: theirs.ServerTLS().GetCertificate}, ours.ClientTLS()) == nil {
		t.Error("another authority's server was believed")
	}
}

// issuePlain issues a certificate as other tools do, with no role in it.
func issuePlain(t *testing.T, a *Authority, name string, life time.Duration) Config {
	files := Files(a.dir, Client, name)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(life)}
	if err := write(template, a, files.Cert, files.Key); err != nil {
		t.Fatal(err)
	}
	files.Peers = []string{"store-*"}
	return files
}

func TestExistingCertificatesGetRolesByName(t *testing.T) {
	a := newAuthority(t)
	machine := must(Open(new(issuePlain(t, a, "store-1", time.Hour))))
	client := must(Open(new(issuePlain(t, a, "kube-apiserver", time.Hour))))
	err := errors.Join(handshake(t, machine.ServerTLS(Peer), machine.ClientTLS()), handshake(t, machine.ServerTLS(Client), client.ClientTLS()))
	if err != nil {
		t.Error(err)
	}
	if handshake(t, machine.ServerTLS(Peer, Admin), client.ClientTLS()) == nil {
		t.Error("a client passed for a peer or an administrator")
	}
	if _, err := Open(new(issuePlain(t, a, "store-2", -time.Minute))); err == nil {
		t.Error("an expired certificate was loaded")
	}
}

func TestRotation(t *testing.T) {
	oldCA, newCA := newAuthority(t), newAuthority(t)
	oldFiles, newFiles := must(oldCA.Issue(Peer, "m")), must(newCA.Issue(Peer, "m"))
	read := func(name string) string { return string(must(os.ReadFile(name))) }
	dir := t.TempDir()
	live := Config{CA: filepath.Join(dir, "ca"), Cert: filepath.Join(dir, "cert"), Key: filepath.Join(dir, "key")}
	put := func(ca, cert, key string) {
		for name, text := range map[string]string{live.CA: ca, live.Cert: cert, live.Key: key} {
			must(0, os.WriteFile(name, []byte(text), 0o600))
		}
	}
	put(read(oldFiles.CA), read(oldFiles.Cert), read(oldFiles.Key))
	store := must(Open(&live))
	server := store.ServerTLS(Client) // made once, as a listener's is

	// The clients keep their sessions, which must not outlast their authority.
	clients := map[*Authority]*tls.Config{}
	for _, a := range []*Authority{oldCA, newCA} {
		clients[a] = &tls.Config{
			InsecureSkipVerify: true, ClientSessionCache: tls.NewLRUClientSessionCache(1),
			GetClientCertificate: open(a, Client).ClientTLS().GetClientCertificate,
		}
	}
	both := read(oldFiles.CA) + read(newFiles.CA)
	client := must(newCA.Issue(Client, "m"))
	for _, step := range []struct {
		name, ca, cert, key     string
		loads, oldWorks, newOne bool
	}{
		{"half a bundle", both[:len(both)-40], oldFiles.Cert, oldFiles.Key, false, true, false},
		{"the old authority dropped too soon", read(newFiles.CA), oldFiles.Cert, oldFiles.Key, false, true, false},
		{"both authorities", both, oldFiles.Cert, oldFiles.Key, true, true, true},
		{"a mismatched pair", both, newFiles.Cert, oldFiles.Key, false, true, true},
		{"a client's pair", both, client.Cert, client.Key, false, true, true},
		{"the new pair", both, newFiles.Cert, newFiles.Key, true, true, true},
		{"the new authority alone", read(newFiles.CA), newFiles.Cert, newFiles.Key, true, false, true},
	} {
		put(step.ca, read(step.cert), read(step.key))
		if _, err := store.Reload(); (err == nil) != step.loads {
			t.Errorf("%s: reload gave %v", step.name, err)
		}
		for a, works := range map[*Authority]bool{oldCA: step.oldWorks, newCA: step.newOne} {
			if err := handshake(t, server, clients[a]); (err == nil) != works {
				t.Errorf("%s: a client (of the old authority: %v) got %v", step.name, a == oldCA, err)
			}
		}
	}
	if err := handshake(t, server, open(newCA, Client).ClientTLS()); err != nil {
		t.Errorf("the server does not present its new certificate: %v", err)
	}
}

func TestFilesMayBeginWithAByteOrderMark(t *testing.T) {
	a := newAuthority(t)
	server, files := open(a, Peer), must(a.Issue(Client, "x"))
	for _, name := range []string{files.CA, files.Cert, files.Key} {
		if err := os.WriteFile(name, append([]byte("\ufeff"), must(os.ReadFile(name))...), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if err := handshake(t, server.ServerTLS(Client), must(Open(&files)).ClientTLS()); err != nil {
		t.Error(err)
	}
	if _, _, err := OpenAuthority(a.dir); err != nil {
		t.Error(err)
	}
}

func TestAuthorityIsNeverReplaced(t *testing.T) {
	a := newAuthority(t)
	if again, created, err := OpenAuthority(a.dir); err != nil || created || !again.cert.Equal(a.cert) {
		t.Errorf("a second opening: created %v, error %v", created, err)
	}
	key := filepath.Join(a.dir, "ca.key")
	if mode := must(os.Stat(key)).Mode(); mode != 0o600 {
		t.Errorf("the key has mode %v", mode)
	}
	must(0, os.Remove(key))
	if _, _, err := OpenAuthority(a.dir); err == nil {
		t.Error("an authority without its key was replaced")
	}
	if _, err := a.Issue(Client, "../x"); err == nil {
		t.Error("a name left the directory")
	}
}
