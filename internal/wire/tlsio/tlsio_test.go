package tlsio

import (
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

type countingConn struct {
	net.Conn
	writes int
}

func (c *countingConn) Write(p []byte) (int, error) {
	c.writes++
	return c.Conn.Write(p)
}

func TestLargeWritesArriveWholeInFewCalls(t *testing.T) {
	certified := httptest.NewTLSServer(http.NotFoundHandler())
	defer certified.Close()
	clientConfig := &tls.Config{RootCAs: certified.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: "example.com"}
	near, far := net.Pipe()
	counted := &countingConn{Conn: near}
	sent, received := make([]byte, 4<<20), make(chan []byte)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		all, _ := io.ReadAll(Server(far, certified.TLS)) // a failure shows in what is missing
		received <- all
	}()

	client := Client(counted, clientConfig)
	rest := sent
	for _, size := range []int{1 << 20, 1, recordBytes + 1, gatherBytes, len(sent)} { // the first makes the handshake
		n, err := client.Write(rest[:min(size, len(rest))])
		if err != nil {
			t.Fatal(err)
		}
		rest = rest[n:]
	}
	_ = near.Close()
	if got := <-received; !bytes.Equal(got, sent) || counted.writes > len(sent)/gatherBytes+10 {
		t.Errorf("%d of %d bytes arrived, in %d writes", len(got), len(sent), counted.writes)
	}
}
