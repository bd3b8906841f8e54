package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
)

func TestHandshakesTakeFewThreadsAndSilentClientsNone(t *testing.T) {
	threads := runtime.GOMAXPROCS(0)
	var computing atomic.Int64
	var crowded atomic.Bool
	client := mutualTLS()
	config := client.Clone()
	config.VerifyConnection = func(tls.ConnectionState) error {
		defer computing.Add(-1)
		if int(computing.Add(1)) > max(threads/2, 1) {
			crowded.Store(true)
		}
		time.Sleep(50 * time.Millisecond)
		return nil
	}
	server := startServer(t, ServerOptions{TLS: config}, defaultLimits)
	for range threads {
		silent := must(net.Dial("tcp", server.address))
		t.Cleanup(func() { _ = silent.Close() })
		must(silent.Write([]byte{22})) // the first byte of a handshake
	}
	var clients sync.WaitGroup
	for range 4 * threads {
		clients.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), defaultLimits.handshake*2/3)
			defer cancel()
			if conn, err := Dial(ctx, server.address, client); err != nil {
				t.Error(err)
			} else {
				checkEcho(t, conn, nil)
				conn.Close()
			}
		})
	}
	if clients.Wait(); crowded.Load() {
		t.Error("handshakes took over half of the threads")
	}
}

func TestAFullPortRefusesNoStepOfAModestClient(t *testing.T) {
	l := defaultLimits
	l.heldBytes = 1 << 20
	server, names := newTestServer(t, ServerOptions{}, l), make(chan string)
	server.Stream("/test/Delegate", func(s *Stream) error {
		name, end := s.Delegate()
		defer end()
		names <- name
		<-s.Context().Done()
		return nil
	})
	listener := listen()
	go func() { _ = server.Serve(listener) }()
	pipe := must(grpc.NewClient("passthrough:pipe", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return server.Pipe(), nil }),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(bytesCodec{}))))
	defer func() { _ = pipe.Close() }()
	newClient := func() context.Context {
		must(dial(t, listener.Addr().String(), nil).NewStream(t.Context(), "/test/Delegate"))
		return metadata.AppendToOutgoingContext(t.Context(), StepHeader, await(t, names))
	}
	greedy, modest := newClient(), newClient()
	go func() { _ = pipe.Invoke(greedy, methodHold, make([]byte, l.heldBytes+100_000), new([]byte)) }()
	defer await(t, server.held).Reply()
	if err := pipe.Invoke(modest, methodEcho, []byte("unlock"), new([]byte)); err != nil {
		t.Error(err)
	}
}

// postUnread has each of some streams post once to a client that reads nothing.
func postUnread(t *testing.T, l limits, streams uint32, post func(*Stream)) (*testServer, *rawClient) {
	server, posted := newTestServer(t, ServerOptions{}, l), make(chan struct{}, streams)
	server.Stream(methodSpring, func(s *Stream) error {
		once := sync.OnceFunc(func() { post(s); posted <- struct{}{} })
		s.Detach(func(int, bool) (int, bool) { once(); return 0, false }, func() { s.End(nil) })
		return nil
	})
	listener := listen()
	go func() { _ = server.Serve(listener) }()
	c := dialRaw(t, listener.Addr().String())
	c.setWindow(1000)
	for i := range streams {
		c.open(1+2*i, methodSpring)
		await(t, posted)
	}
	return server, c
}

func TestALargeMessageOfSmallPartsIsNotCopied(t *testing.T) {
	parts := make([][]byte, 100)
	for i := range parts {
		parts[i] = make([]byte, 10_000)
	}
	postUnread(t, defaultLimits, 1, func(s *Stream) {
		if !s.Post(parts...) {
			t.Error("the stream made its own copy")
		}
	})
}

func TestPinnedMemoryCountsOnceAndEndsStalledStreams(t *testing.T) {
	const streams, partBytes = 3, 200_000
	whole := make([]byte, 4<<20)
	post := func(s *Stream) { s.Post(whole[:partBytes]); s.Pin(whole) }
	server, _ := postUnread(t, defaultLimits, streams, post)
	if n, _ := server.Overflow(); int(n) < len(whole) || int(n) > len(whole)+streams*partBytes {
		t.Fatalf("%d bytes are counted", n)
	}

	l := defaultLimits
	l.overflowBytes, l.overflowStall = 1<<20, 10*time.Millisecond
	server, c := postUnread(t, l, 1, post)
	readUntil(c, (*http2.MetaHeadersFrame).StreamEnded)
	if n, dropped := server.Overflow(); n != 0 || dropped != 1 {
		t.Errorf("%d streams were ended, which left %d bytes", dropped, n)
	}
}
