package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// Methods of this package's test server alone.
const (
	methodHold = "/test/Hold" // hands the call to the test
	methodPour = "/test/Pour" // streams messages for as long as it can
)

const pourBytes = 30 << 10

type testServer struct {
	*Server
	address string
	held    chan *Call
	poured  atomic.Int64
}

// newTestServer returns a server that is not yet listening. When the test ends,
// it checks that the server stops and holds nothing.
func newTestServer(tb testing.TB, o ServerOptions, l limits) *testServer {
	s := &testServer{Server: newServer(o, l), held: make(chan *Call, 1000)}
	s.Unary(methodEcho, func(c *Call) { c.Reply(c.Body()[:len(c.Body())/2], c.Body()[len(c.Body())/2:]) })
	s.Unary(methodFail, func(c *Call) { c.Fail(status.New(codes.NotFound, string(c.Body())), 1500*time.Microsecond) })
	s.Unary(methodHang, func(c *Call) { context.AfterFunc(c.Context(), func() { c.Reply() }) })
	s.Unary(methodHold, func(c *Call) { s.held <- c })
	s.Stream(methodMirror, mirror)
	s.Stream(methodPour, func(stream *Stream) error {
		for i := uint64(0); ; i++ {
			if err := stream.Send(randomBytes(i, pourBytes)); err != nil {
				return err
			}
			s.poured.Add(pourBytes)
		}
	})
	tb.Cleanup(func() {
		ended, cancel := context.WithCancel(tb.Context())
		cancel()
		s.Shutdown(ended)
		eventually(tb, "the budget is given back", func() bool {
			return s.budget.heldUnits.Load() == 0 && s.budget.overflowBytes.Load() == 0 && s.budget.connections.Load() == 0
		})
	})
	return s
}

func mirror(s *Stream) error {
	for {
		message, err := s.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = s.Send(message)
		}
		if err != nil {
			return err
		}
	}
}

func startServer(tb testing.TB, o ServerOptions, l limits) *testServer {
	s := newTestServer(tb, o, l)
	listener := listen()
	s.address = listener.Addr().String()
	go func() { _ = s.Serve(listener) }()
	return s
}

func startPlainServer(tb testing.TB) *testServer {
	return startServer(tb, ServerOptions{}, defaultLimits)
}

// dialReference connects with grpc-go's client.
func dialReference(tb testing.TB, address string, config *tls.Config) *grpc.ClientConn {
	creds := insecure.NewCredentials()
	if config != nil {
		creds = credentials.NewTLS(config)
	}
	conn := must(grpc.NewClient(address, grpc.WithTransportCredentials(creds),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(bytesCodec{}), grpc.MaxCallRecvMsgSize(1<<30))))
	tb.Cleanup(func() { conn.Close() })
	return conn
}

func invoke(ctx context.Context, conn *grpc.ClientConn, method string, body []byte, options ...grpc.CallOption) (reply []byte, err error) {
	err = conn.Invoke(ctx, method, body, &reply, options...)
	return reply, err
}

var bidirectional = &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}

func TestServerAnswersGRPCGoAtEverySize(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		conn := dialReference(t, startServer(t, ServerOptions{TLS: config}, defaultLimits).address, config)
		var callers sync.WaitGroup
		for i, size := range awkwardSizes {
			callers.Go(func() {
				for round := range max(2, 200_000/(size+2000)) {
					ctx, cancel := context.WithTimeout(t.Context(), patience)
					body := randomBytes(uint64(round<<8|i), size)
					if reply, err := invoke(ctx, conn, methodEcho, body); err != nil || !bytes.Equal(reply, body) {
						t.Errorf("echo of %d bytes: got %d, %v", size, len(reply), err)
					}
					cancel()
				}
			})
		}
		stream := must(conn.NewStream(t.Context(), bidirectional, methodMirror))
		for i, size := range awkwardSizes {
			var reply []byte
			body := randomBytes(uint64(i), size)
			if err := errors.Join(stream.SendMsg(body), stream.RecvMsg(&reply)); err != nil || !bytes.Equal(reply, body) {
				t.Errorf("mirror of %d bytes: got %d, %v", size, len(reply), err)
			}
		}
		if err := errors.Join(stream.CloseSend(), stream.RecvMsg(new([]byte))); !errors.Is(err, io.EOF) {
			t.Errorf("end of stream: %v", err)
		}
		callers.Wait()
	})
}

func TestServerAnswersItsOwnClient(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		conn := dial(t, startServer(t, ServerOptions{TLS: config}, defaultLimits).address, config)
		checkEchoesAtOnce(t, conn)
		checkMirror(t, must(conn.NewStream(t.Context(), methodMirror)))
	})
}

func TestConnectionWorksAfterReturningItsReadBuffer(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		conn := dial(t, startServer(t, ServerOptions{TLS: config}, defaultLimits).address, config)
		for range 2 {
			checkEcho(t, conn, randomBytes(1, 4*smallReadBytes))
			time.Sleep(loanTime * 5 / 4)
			checkEcho(t, conn, []byte("small"))
		}
	})
}

func TestServerStatuses(t *testing.T) {
	inflatesTooFar := status.Errorf(codes.ResourceExhausted, "grpc: received message after decompression larger than max %d", DefaultMaxRequestBytes)
	conn := dialReference(t, startPlainServer(t).address, nil)
	_, referenceAddress := startReference(t, nil, grpc.MaxRecvMsgSize(DefaultMaxRequestBytes))
	oversized := make([]byte, DefaultMaxRequestBytes+1)
	_, tooLarge := invoke(t.Context(), dialReference(t, referenceAddress, nil), methodEcho, oversized)
	long := strings.Repeat("\xff", 20_000)

	for _, test := range []struct {
		method  string
		body    []byte
		options []grpc.CallOption
		want    error
	}{
		{methodFail, []byte("100% naïve+\n"), nil, status.Error(codes.NotFound, "100% naïve+\n")},
		{methodFail, []byte(long), nil, status.Error(codes.NotFound, long[:maxStatusBytes])},
		{methodEcho, oversized, nil, tooLarge},
		{methodMirror, oversized, nil, tooLarge},
		{"/test/Absent", nil, nil, status.Error(codes.Unimplemented, "unknown method /test/Absent")},
		{methodEcho, []byte("x"), []grpc.CallOption{grpc.UseCompressor(gzip.Name)}, nil},
		{methodEcho, oversized, []grpc.CallOption{grpc.UseCompressor(gzip.Name)}, inflatesTooFar},
		{methodMirror, oversized, []grpc.CallOption{grpc.UseCompressor(gzip.Name)}, inflatesTooFar},
	} {
		if _, err := invoke(t.Context(), conn, test.method, test.body, test.options...); !errors.Is(err, test.want) {
			t.Errorf("%s: got %.200v, want %.200v", test.method, err, test.want)
		}
	}

	var trailer metadata.MD
	if _, err := invoke(t.Context(), conn, methodFail, nil, grpc.Trailer(&trailer)); strings.Join(trailer["retry-after-ms"], ",") != "2" {
		t.Errorf("trailer %v with %v", trailer, err)
	}
}

// Remembered encodings of header fields must not outlive the table entries that they name.
func TestStatusesThatChurnTheHeaderTable(t *testing.T) {
	conn := dial(t, startPlainServer(t).address, nil)
	for i := range 300 {
		message := strings.Repeat(strconv.Itoa(i/2), i/2*7%400)
		if got := await(t, begin(t, conn, methodFail, []byte(message), time.Hour+time.Duration(i/3)*time.Second)).status; got.Message() != message {
			t.Fatalf("call %d: got %v", i, got)
		}
		for range i % 4 {
			checkEcho(t, conn, []byte("ok"))
		}
	}
}

func TestCallKnowsItsClient(t *testing.T) {
	config := mutualTLS()
	server := startServer(t, ServerOptions{TLS: config}, defaultLimits)
	deadline := time.Now().Add(time.Hour)
	ctx, cancel := context.WithDeadline(t.Context(), deadline)
	defer cancel()
	conn := dialReference(t, server.address, config)
	go func() {
		_, _ = invoke(metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader), conn, methodHold, nil)
	}()
	first := await(t, server.held)
	begin(t, dial(t, server.address, config), methodHold, nil, 0)
	second := await(t, server.held)

	if late := first.Deadline().Sub(deadline); late < 0 || late > patience || !second.Deadline().IsZero() {
		t.Errorf("deadlines %v and %v", first.Deadline(), second.Deadline())
	}
	if !first.RequiresLeader() || second.RequiresLeader() {
		t.Error("hasleader was misread")
	}
	if first.Peer().ID == second.Peer().ID || len(first.Peer().TLS.PeerCertificates) != 1 {
		t.Errorf("peers %v and %v", first.Peer(), second.Peer())
	}
	if first.Canceled() {
		t.Error("canceled too soon")
	}
	cancel()
	await(t, first.Context().Done())
	if !first.Canceled() || second.Canceled() {
		t.Error("the wrong call was canceled")
	}
	sent := make(chan bool, 1)
	first.ReplyOwned([][]byte{make([]byte, 1<<20)}, func() { sent <- true })
	await(t, sent)
	second.Reply()
}

func TestShutdownFinishesOpenCalls(t *testing.T) {
	server := startPlainServer(t)
	conn, reference := dial(t, server.address, nil), dialReference(t, server.address, nil)
	must(invoke(t.Context(), reference, methodEcho, nil))
	result := begin(t, conn, methodHold, nil, 0)
	call := await(t, server.held)

	stopped := make(chan bool)
	go func() {
		server.Shutdown(t.Context())
		close(stopped)
	}()
	eventually(t, "the client hears", func() bool { return errors.Is(conn.Err(), ErrGoingAway) })
	reply := randomBytes(1, 3<<20)
	call.ReplyOwned([][]byte{reply}, nil)
	if got := await(t, result); !bytes.Equal(got.reply, reply) {
		t.Errorf("got %d bytes, %v", len(got.reply), got.status)
	}
	await(t, stopped)
	if err := server.Serve(listen()); err != nil {
		t.Errorf("Serve after Shutdown: %v", err)
	}
}

func TestShutdownCutsStreamsWhenTimeIsUp(t *testing.T) {
	server := startPlainServer(t)
	stream := must(dial(t, server.address, nil).NewStream(t.Context(), methodPour))
	must(stream.Recv())
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	server.Shutdown(ctx)
	var err error
	for err == nil {
		_, err = stream.Recv()
	}
	if status.Code(err) != codes.Unavailable {
		t.Fatal(err)
	}
}

func TestPagesOnTheSamePort(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		long := strings.Repeat("x", 3*maxFrameBytes)
		pages := http.NewServeMux()
		pages.HandleFunc("GET /health", func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "text/x")
			w.WriteHeader(http.StatusServiceUnavailable)
			must(io.WriteString(w, long))
		})
		server := startServer(t, ServerOptions{TLS: config, HTTP: pages}, defaultLimits)
		url := "http://" + server.address
		if config != nil {
			url = "https://" + server.address
		}
		for _, version := range []int{1, 2} {
			// Over TLS the second client offers both versions, and must get the one that can carry gRPC.
			protocols := new(http.Protocols)
			protocols.SetHTTP1(version == 1 || config != nil)
			protocols.SetHTTP2(version == 2)
			protocols.SetUnencryptedHTTP2(version == 2 && config == nil)
			client := http.Client{Transport: &http.Transport{TLSClientConfig: config.Clone(), Protocols: protocols}}
			for _, want := range []struct {
				method, path string
				code         int
				body         string
			}{{"GET", "/health?x=1", 503, long}, {"HEAD", "/health", 503, ""}, {"GET", "/other", 404, "404 page not found\n"}} {
				response, err := client.Do(must(http.NewRequestWithContext(t.Context(), want.method, url+want.path, nil)))
				if err != nil {
					t.Fatal(err)
				}
				body := string(must(io.ReadAll(response.Body)))
				_ = response.Body.Close()
				typed := want.code == 404 || response.Header.Get("Content-Type") == "text/x"
				if response.ProtoMajor != version || response.StatusCode != want.code || body != want.body || !typed {
					t.Errorf("HTTP/%d %s %s: got %s %s %v %.30q", version, want.method, want.path, response.Proto, response.Status, response.Header, body)
				}
			}
			client.CloseIdleConnections()
		}
		must(invoke(t.Context(), dialReference(t, server.address, config), methodEcho, nil))
	})
}

func TestStoppedStreamsHoldLittleAndBlockNobody(t *testing.T) {
	server := startPlainServer(t)
	conn := dial(t, server.address, nil)
	// Together they hold more than the connection's window.
	const stopped = connWindow/streamWindow + 2
	var streams []*ClientStream
	for range stopped {
		streams = append(streams, must(conn.NewStream(t.Context(), methodPour)))
	}
	eventually(t, "the windows fill", func() bool { return server.poured.Load() >= stopped*(streamWindow-pourBytes) })
	checkEcho(t, conn, randomBytes(1, 2<<20))
	if poured := server.poured.Load(); poured > stopped*(streamWindow+pourBytes) {
		t.Errorf("%d bytes were sent to streams that nobody reads", poured)
	}
	for i := range uint64(3 * streamWindow / pourBytes) {
		if !bytes.Equal(must(streams[0].Recv()), randomBytes(i, pourBytes)) {
			t.Fatalf("message %d is wrong", i)
		}
	}
}

func TestAWidenedStreamHoldsAConnectionsWindow(t *testing.T) {
	server := startPlainServer(t)
	stream := must(dial(t, server.address, nil).NewStream(t.Context(), methodPour))
	stream.Widen()
	eventually(t, "the window fills", func() bool { return server.poured.Load() >= connWindow-2*pourBytes })
	for i := range uint64(2 * connWindow / pourBytes) {
		if !bytes.Equal(must(stream.Recv()), randomBytes(i, pourBytes)) {
			t.Fatalf("message %d is wrong", i)
		}
	}
}

func TestUnaryCallsDoNotAllocate(t *testing.T) {
	c := newTestServer(t, ServerOptions{}, defaultLimits).newConn(nil, nil, Peer{}, nil)
	client := newConn(nil, nil, "http", "test")
	for _, end := range []*transport{&c.t, &client.t} {
		end.in.greeted, end.writing = true, true // The test carries the frames.
		end.sendWindow = maxWindow
	}
	carry := func(from, to *transport) {
		if _, _, err := to.handleFrames(from.out.b); err != nil {
			panic(err)
		}
		from.out.b = from.out.b[:0]
	}

	body, answers := randomBytes(1, 700), 0
	done := func(reply []byte, _ *status.Status) { answers += len(reply) / len(body) }
	const runs = 1000
	allocations := testing.AllocsPerRun(runs, func() {
		client.Go(methodEcho, body, time.Hour, done)
		carry(&client.t, &c.t)
		carry(&c.t, &client.t)
	})
	// The race detector makes pools drop a quarter of what they are given.
	if allocations > 1 || answers != runs+1 {
		t.Errorf("%v allocations for a call at both ends, and %d answers", allocations, answers)
	}
}

func TestTimeoutField(t *testing.T) {
	for _, timeout := range []time.Duration{1, 99_999_999, 100_000_001, 7 * time.Second, 1000*time.Hour + 1} {
		if got, ok := parseTimeout(formatTimeout(timeout)); !ok || got < timeout || got-timeout > timeout/10_000 {
			t.Errorf("%v became %v", timeout, got)
		}
	}
	if got, ok := parseTimeout("99999999H"); !ok || got < 200*365*24*time.Hour {
		t.Errorf("the longest timeout became %v", got)
	}
	for _, field := range []string{"S", "1", "-1S", "1x", "123456789S", "1.5S"} {
		if _, ok := parseTimeout(field); ok {
			t.Errorf("accepted %q", field)
		}
	}
}
