package harness

import (
	"io"
	"net"
	"testing"
)

// StallingRelay returns the address of a relay to endpoint, for one connection. After the first
// kilobyte of replies it calls stall, and passes the rest on only once that has returned true.
func StallingRelay(t *testing.T, endpoint string, stall func() (resume bool)) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		defer client.Close()
		server, err := net.Dial("tcp", endpoint)
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(server, client)
			_ = server.Close()
		}()
		_, _ = io.CopyN(client, server, 1<<10)
		if stall() {
			_, _ = io.Copy(client, server)
		}
	}()
	return listener.Addr().String()
}
