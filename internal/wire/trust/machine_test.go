package trust

import (
	"net"
	"testing"
)

func TestSameMachine(t *testing.T) {
	local := &net.TCPAddr{IP: net.ParseIP("192.0.2.1"), Port: 2379}
	for remote, want := range map[string]bool{"127.0.0.1:9": true, "[::1]:9": true, "192.0.2.1:9": true, "192.0.2.2:9": false, "pipe": false} {
		if SameMachine(local, remote) != want {
			t.Errorf("%s: want %v", remote, want)
		}
	}
}
