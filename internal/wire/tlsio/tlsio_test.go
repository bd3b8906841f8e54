package tlsio

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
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

func configs() (client, server *tls.Config) {
	certified := httptest.NewTLSServer(http.NotFoundHandler())
	defer certified.Close()
	return &tls.Config{RootCAs: certified.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: "example.com"}, certified.TLS
}

func TestLargeWritesArriveWholeInFewCalls(t *testing.T) {
	clientConfig, serverConfig := configs()
	near, far := net.Pipe()
	counted := &countingConn{Conn: near}
	sent, received := make([]byte, 4<<20), make(chan []byte)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		all, _ := io.ReadAll(Server(far, serverConfig)) // a failure shows in what is missing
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

// A backlog is a socket whose bytes, once it has any, have all arrived. It gives at most limit of them at a time.
type backlog struct {
	net.Conn
	arrived *bytes.Buffer
	limit   func() int
	reads   int
}

func (b *backlog) Write(p []byte) (int, error) {
	if b.arrived == nil {
		return b.Conn.Write(p)
	}
	return b.arrived.Write(p)
}

func (b *backlog) Read(p []byte) (int, error) {
	if b.arrived == nil {
		return b.Conn.Read(p)
	}
	b.reads++
	return b.arrived.Read(p[:min(len(p), max(1, b.limit()))])
}

func (b *backlog) ReadArrived(p []byte) int {
	if b.arrived == nil {
		return 0
	}
	b.reads++
	return copy(p, b.arrived.Next(min(len(p), b.limit())))
}

func TestRecordsThatHaveArrivedAreReadTogether(t *testing.T) {
	clientConfig, serverConfig := configs()
	random, sent := rand.New(rand.NewPCG(1, 2)), make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	for mostCalls, limit := range map[int]func() int{
		2 * len(sent) / scoopBytes: func() int { return len(sent) },
		len(sent):                  func() int { return random.IntN(1 << random.IntN(17)) }, // cuts records anywhere
	} {
		a, b := net.Pipe()
		near, far := &backlog{Conn: a}, &backlog{Conn: b, limit: limit}
		client, server, shaken := Client(near, clientConfig), Server(far, serverConfig), make(chan error)
		go func() { shaken <- server.Handshake() }()
		if err := errors.Join(client.Handshake(), <-shaken); err != nil {
			t.Fatal(err)
		}
		near.arrived = new(bytes.Buffer)
		far.arrived = near.arrived
		for record := range slices.Chunk(sent, 700) {
			_, _ = client.Write(record) // to memory
		}
		_ = client.CloseWrite()

		got, calls, room := []byte{}, 0, make([]byte, scoopBytes)
		var err error
		for ; err == nil; calls++ {
			var n int
			n, err = server.Read(room)
			got = append(got, room[:n]...)
		}
		if !bytes.Equal(got, sent) || !errors.Is(err, io.EOF) || max(calls, far.reads) > mostCalls || server.socket.scoop != nil {
			t.Errorf("%d of %d bytes came in %d calls and %d reads of the socket, and then %v", len(got), len(sent), calls, far.reads, err)
		}
	}
}
