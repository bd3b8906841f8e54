package rpc

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const methodSpring = "/test/Spring"

// startSprings serves detached streams that never run dry. In each turn they post next's message, and count its bytes.
func startSprings(t *testing.T, l limits, next func(i uint64) [][]byte) (server *testServer, posted *atomic.Int64) {
	server, posted = newTestServer(t, ServerOptions{}, l), new(atomic.Int64)
	server.Stream(methodSpring, func(s *Stream) error {
		var i uint64
		s.Detach(func(int, bool) (int, bool) {
			parts := next(i)
			i++
			posted.Add(int64(Size(parts)))
			s.Post(parts...)
			s.Wake()
			return 0, false
		}, func() { s.End(nil) })
		return nil
	})
	listener := listen()
	server.address = listener.Addr().String()
	go func() { _ = server.Serve(listener) }()
	return server, posted
}

func TestDetachedStreamOutlivesItsHandler(t *testing.T) {
	server := newTestServer(t, ServerOptions{}, defaultLimits)
	closed := make(chan struct{})
	server.Stream("/test/Idle", func(s *Stream) error {
		s.Detach(func(int, bool) (int, bool) {
			message, ok, err := s.TryRecv()
			for ; ok; message, ok, err = s.TryRecv() {
				s.Post(message)
				s.Post(message, message)
			}
			if errors.Is(err, io.EOF) {
				s.Abort(status.Error(codes.NotFound, "done"))
			}
			return 0, false
		}, func() {
			s.End(nil)
			close(closed)
		})
		return nil
	})
	listener := listen()
	go func() { _ = server.Serve(listener) }()
	client := must(dial(t, listener.Addr().String(), nil).NewStream(t.Context(), "/test/Idle"))
	for _, size := range []int{4, 0, maxFrameBytes, 900_000, 10} {
		message := randomBytes(1, size)
		do(client.Send(message))
		if !bytes.Equal(must(client.Recv()), message) || !bytes.Equal(must(client.Recv()), append(message, message...)) {
			t.Fatalf("a message of %d bytes was damaged", size)
		}
	}
	client.CloseSend()
	if _, err := client.Recv(); status.Code(err) != codes.NotFound {
		t.Fatalf("ended with %v", err)
	}
	await(t, closed)
}

func TestPostedMessagesReachAStockClientWhole(t *testing.T) {
	message := func(i uint64) (parts [][]byte) {
		random := rand.New(rand.NewPCG(i, 0))
		for range random.IntN(5) {
			parts = append(parts, randomBytes(i, random.IntN(1<<random.IntN(20))))
		}
		return parts
	}
	server, _ := startSprings(t, defaultLimits, message)
	conn := dialReference(t, server.address, nil)
	open := func() grpc.ClientStream {
		return must(conn.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, methodSpring))
	}
	open() // and never read
	streams := []grpc.ClientStream{open(), open()}
	for i := range uint64(300) {
		for _, stream := range streams {
			var got []byte
			if err := stream.RecvMsg(&got); err != nil || !bytes.Equal(got, bytes.Join(message(i), nil)) {
				t.Fatalf("message %d: %d bytes, %v", i, len(got), err)
			}
		}
	}
}

// Every stream has a wide window, and the connection's opens only a little at a time.
func TestAReplyPassesStreamsThatAskForMoreThanTheConnectionCarries(t *testing.T) {
	const streams, windowBytes = 2000, 100_000
	server, posted := startSprings(t, defaultLimits, func(uint64) [][]byte { return [][]byte{make([]byte, 10_000)} })
	c := dialRaw(t, server.address)
	c.setWindow(1 << 30)
	for id := uint32(1); id < 2*streams; id += 2 {
		c.open(id, methodSpring)
	}
	c.call(2*streams+1, methodHold, nil)
	call := await(t, server.held)
	c.sync()
	call.Reply([]byte("stored"))
	for sent := 0; !bytes.Equal(c.data[2*streams+1], framed([]byte("stored"))); {
		if sent++; sent > 3 {
			t.Fatalf("no reply after %d bytes", posted.Load())
		}
		do(c.WriteWindowUpdate(0, windowBytes))
		for left := windowBytes; left > 0 && len(c.data[2*streams+1]) == 0; {
			left -= len(readUntil[*http2.DataFrame](c, nil).Data())
		}
	}
	if built := posted.Load(); built > defaultWindow+4*windowBytes {
		t.Errorf("the streams built %d bytes for a client that had room for far less", built)
	}
}

func TestUnreadOverflowIsBounded(t *testing.T) {
	const streams, messageBytes = 200, 100_000
	l := defaultLimits
	l.overflowBytes, l.overflowStall = 1<<20, 10*time.Millisecond
	var server *testServer
	var most atomic.Int64
	started := make(chan struct{})
	server, _ = startSprings(t, l, func(uint64) [][]byte {
		<-started
		most.Store(max(most.Load(), server.budget.overflowBytes.Load()))
		return [][]byte{make([]byte, messageBytes)}
	})
	close(started)
	c := dialRaw(t, server.address)
	c.setWindow(1000)
	do(c.WriteWindowUpdate(0, 1<<30))
	for id := uint32(1); id < 2*streams; id += 2 {
		c.open(id, methodSpring)
	}
	for range streams - int(l.overflowBytes/messageBytes) - 1 {
		f := readUntil(c, (*http2.MetaHeadersFrame).StreamEnded)
		if code := f.Fields[0].Value; code != "14" {
			t.Fatalf("a stream ended with code %s, on which its client would not resume", code)
		}
	}
	if _, dropped := server.Overflow(); most.Load() > l.overflowBytes || dropped == 0 {
		t.Errorf("the streams held %d bytes, and %d are counted as ended", most.Load(), dropped)
	}
}

// The stream's window is wide open, so it is the socket that fills.
func TestServingAClientThatDoesNotReadNeitherWaitsNorReorders(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		const messages, messageBytes = 200, 70_000
		server, opened := newTestServer(t, ServerOptions{TLS: config}, defaultLimits), make(chan *Stream, 1)
		var due, posted atomic.Uint64
		server.Stream(methodSpring, func(s *Stream) error {
			s.Detach(func(_ int, hurried bool) (int, bool) {
				if hurried && posted.Load()%5 == 4 {
					return 0, true
				}
				if posted.Load() < due.Load() {
					s.Post(randomBytes(posted.Add(1), messageBytes))
					s.Wake()
				}
				return 0, false
			}, func() { s.End(nil) })
			opened <- s
			return nil
		})
		listener := listen()
		go func() { _ = server.Serve(listener) }()
		conn := dial(t, listener.Addr().String(), config)
		client := must(conn.NewStream(t.Context(), methodSpring))
		client.Widen()
		stream := await(t, opened)
		checkEcho(t, conn, nil)

		conn.t.mu.Lock() // which stops its reading
		served := make(chan struct{})
		go func() {
			for range messages {
				if due.Add(1); stream.Claim() {
					stream.Serve(time.Now().Add(time.Minute))
				}
			}
			close(served)
		}()
		func() {
			defer conn.t.mu.Unlock()
			await(t, served)
		}()
		if posted.Load() == messages {
			t.Fatal("the socket never filled")
		}
		for i := range uint64(messages) {
			if !bytes.Equal(must(client.Recv()), randomBytes(i+1, messageBytes)) {
				t.Fatalf("message %d differs", i)
			}
		}
	})
}
