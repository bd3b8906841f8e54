package trust

import (
	"errors"
	"net"
	"testing"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

func TestSameMachine(t *testing.T) {
	local := &net.TCPAddr{IP: net.ParseIP("192.0.2.1"), Port: 2379}
	for remote, want := range map[string]bool{"127.0.0.1:9": true, "[::1]:9": true, "192.0.2.1:9": true, "192.0.2.2:9": false, "pipe": false} {
		if SameMachine(local, remote) != want {
			t.Errorf("%s: want %v", remote, want)
		}
	}
}

func TestAPeerPassesOnlyForItsOwnMachine(t *testing.T) {
	authority, _, err := OpenAuthority(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	store := must(Open(new(must(authority.Issue(Peer, "a", "a.example")))))
	dialer := store.ClientTLS()
	dialer.ServerName = "b.example"
	var passed error
	if handshake(t, store.ServerTLS(Peer), dialer) == nil {
		passed = errors.New("the certificate of a was taken for that of b")
	}
	knownbug.Shows(t, "any peer's certificate passes for any other's", passed)
}
