package migrate

import (
	"net"
	"strings"
	"testing"
)

func TestAnUnreachableEtcdIsReportedWithTheCause(t *testing.T) {
	t.Parallel()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = conn.Write([]byte("this is no TLS\n"))
			defer conn.Close()
		}
	}()
	_, err = connectEtcds(t.Context(), Etcds{Endpoints: []string{"https://" + listener.Addr().String()}})
	if err == nil || !strings.Contains(err.Error(), "handshake") {
		t.Errorf("got %v, want the failed handshake", err)
	}
}
