package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestCallersThatDoNotReadHoldNoSeats(t *testing.T) {
	r := before(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, 1<<20)) })
	deaf := r.node()
	deaf.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1}
	for i := range 100 {
		header := []string{"Accept: */*", "Unusual: 1"}[i%2]
		response := must(deaf.RoundTrip(deaf.request("POST", eventPath, strings.NewReader("a"), header))) //nolint:bodyclose // it is, below
		defer response.Body.Close()
		if seated := r.handler.events.Stats().Seated; response.StatusCode != http.StatusOK || seated > 0 {
			t.Fatalf("Event %d got %s, and %d seats are held", i, response.Status, seated)
		}
	}
}

func TestAWatchGoesAtItsCallersPaceAndHoldsUpNoOther(t *testing.T) {
	stream := make([]byte, 16<<20) // more than the sockets hold
	_, _ = rand.NewChaCha8([32]byte{}).Read(stream)
	var finished atomic.Int64
	r := before(t, func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write(stream)
		finished.Add(1)
	})
	narrow, frozen := r.node(), r.node()
	narrow.HTTP2, frozen.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 50_000}, &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 30}
	var cold sync.RWMutex
	frozen.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn := must(new(net.Dialer).DialContext(ctx, network, address))
		return freezingConn{conn, &cold}, conn.(*net.TCPConn).SetReadBuffer(256 << 10)
	}
	watches := []io.ReadCloser{narrow.open(watchPath), frozen.open(watchPath)}
	cold.Lock()
	other := r.node().call("GET", watchPath, "")
	if other.body != string(stream) || finished.Load() == 3 {
		t.Errorf("another watch got %d bytes, and the apiserver has finished %d", len(other.body), finished.Load())
	}
	cold.Unlock()
	for i, watch := range watches {
		if got, err := io.ReadAll(watch); !bytes.Equal(got, stream) {
			t.Errorf("watch %d got %d bytes, and %v", i, len(got), err)
		}
	}
	eventually(t, "the room to be free", func() bool { return r.handler.room.Full() == 0 })
}

func TestWritesPassOnceWhileAnAPIServerSendsItsClientsAway(t *testing.T) {
	var applied sync.Map
	node := before(t, func(w http.ResponseWriter, r *http.Request) {
		body := string(must(io.ReadAll(r.Body)))
		if _, twice := applied.LoadOrStore(body, nil); twice {
			t.Error("a renewal was sent twice")
		}
		if strings.HasSuffix(body, "00") {
			w.Header().Set("Connection", "close") // as --goaway-chance does
		}
		fmt.Fprint(w, body)
	}).node()
	var all sync.WaitGroup
	var next atomic.Int64
	for range 20 {
		all.Go(func() {
			for range 25 {
				body := fmt.Sprint(next.Add(1))
				if got := node.call("PUT", leasePath, body).want(t, 200); got.body != body {
					t.Errorf("%s was answered with %s", body, got.body)
				}
			}
		})
	}
	all.Wait()
}

func TestCallersThatLeaveAtAnyMomentLeaveNothingBehind(t *testing.T) {
	var open atomic.Int64
	r := before(t, func(w http.ResponseWriter, r *http.Request) {
		open.Add(1)
		defer open.Add(-1)
		if r.Method == http.MethodGet {
			hang(w, r)
		}
	})
	node := r.node()
	var all sync.WaitGroup
	for i := range 30 {
		all.Go(func() {
			call := [][3]string{{"POST", eventPath, "a"}, {"PUT", leasePath, "a"}, {"GET", watchPath, ""}}[i%3]
			for wait := time.Microsecond; wait < 100*time.Millisecond; wait += wait / 3 {
				ctx, cancel := context.WithTimeout(t.Context(), wait)
				node.do(node.request(call[0], call[1], strings.NewReader(call[2])).WithContext(ctx))
				cancel()
			}
		})
	}
	all.Wait()
	eventually(t, "all to be given back", func() bool {
		h := r.handler
		return open.Load() == 0 && h.room.Full() == 0 && h.watches.open.Load() == 0 && h.events.Stats().Seated+h.arrivals.Stats().Seated == 0
	})
}
