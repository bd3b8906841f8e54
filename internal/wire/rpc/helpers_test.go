package rpc

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"math/big"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
)

// patience bounds every wait. It is never reached by a test that passes.
const patience = time.Minute

// Both test servers, grpc-go's and this package's, have these methods.
const (
	methodEcho   = "/test/Echo"   // replies with the request
	methodFail   = "/test/Fail"   // fails with NotFound, and the request as the message
	methodHang   = "/test/Hang"   // waits until the client gives up
	methodMirror = "/test/Mirror" // streams back every message
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func randomBytes(seed uint64, n int) []byte {
	b := make([]byte, n)
	must(rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(b))
	return b
}

func listen() net.Listener { return must(net.Listen("tcp", "127.0.0.1:0")) }

func await[T any](tb testing.TB, c <-chan T) T {
	tb.Helper()
	select {
	case value := <-c:
		return value
	case <-time.After(patience):
		tb.Fatal("waited in vain")
		panic("unreachable")
	}
}

func eventually(tb testing.TB, what string, holds func() bool) {
	tb.Helper()
	for start := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(start) > patience {
			tb.Fatalf("never true: %s", what)
		}
	}
}

// mutualTLS returns a configuration that serves both ends, with one self-signed certificate.
func mutualTLS() *tls.Config {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(time.Hour),
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
	}
	der := must(x509.CreateCertificate(nil, template, template, key.Public(), key))
	pool := x509.NewCertPool()
	pool.AddCert(must(x509.ParseCertificate(der)))
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}},
		RootCAs:      pool, ClientCAs: pool, ClientAuth: tls.RequireAndVerifyClientCert,
	}
}

// withAndWithoutTLS runs a test twice.
func withAndWithoutTLS(t *testing.T, test func(*testing.T, *tls.Config)) {
	t.Run("plaintext", func(t *testing.T) { test(t, nil) })
	t.Run("tls", func(t *testing.T) { test(t, mutualTLS()) })
}

// bytesCodec lets grpc-go carry plain bytes.
type bytesCodec struct{}

func (bytesCodec) Name() string { return "proto" }

func (bytesCodec) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(v.([]byte))}, nil
}

func (bytesCodec) Unmarshal(data mem.BufferSlice, v any) error {
	*v.(*[]byte) = data.Materialize()
	return nil
}

// startReference starts grpc-go's server with the test methods.
func startReference(tb testing.TB, config *tls.Config, options ...grpc.ServerOption) (*grpc.Server, string) {
	if config != nil {
		options = append(options, grpc.Creds(credentials.NewTLS(config)))
	}
	server := grpc.NewServer(append(options, grpc.ForceServerCodecV2(bytesCodec{}), grpc.UnknownServiceHandler(serveReference))...)
	l := listen()
	go func() { _ = server.Serve(l) }()
	tb.Cleanup(server.Stop)
	return server, l.Addr().String()
}

func serveReference(_ any, s grpc.ServerStream) error {
	method, _ := grpc.MethodFromServerStream(s)
	for {
		var message []byte
		if err := s.RecvMsg(&message); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		switch method {
		case methodFail:
			return status.Error(codes.NotFound, string(message))
		case methodHang:
			<-s.Context().Done()
			return s.Context().Err()
		}
		if err := s.SendMsg(message); err != nil {
			return err
		}
	}
}

func dial(tb testing.TB, address string, config *tls.Config) *Conn {
	tb.Helper()
	ctx, cancel := context.WithTimeout(tb.Context(), patience)
	defer cancel()
	conn, err := Dial(ctx, address, config)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(conn.Close)
	return conn
}

type outcome struct {
	reply  []byte
	status *status.Status
}

// begin starts a call with this package's client.
func begin(tb testing.TB, conn *Conn, method string, body []byte, timeout time.Duration) <-chan outcome {
	tb.Helper()
	result := make(chan outcome, 1)
	if !conn.Go(method, body, timeout, func(reply []byte, st *status.Status) { result <- outcome{bytes.Clone(reply), st} }) {
		tb.Fatalf("%s was not sent: %v", method, conn.Err())
	}
	return result
}

func checkEcho(tb testing.TB, conn *Conn, body []byte) {
	tb.Helper()
	if got := await(tb, begin(tb, conn, methodEcho, body, 0)); got.status != nil || !bytes.Equal(got.reply, body) {
		tb.Fatalf("echo of %d bytes: got %d bytes, %v", len(body), len(got.reply), got.status)
	}
}

// awkwardSizes lie on both sides of the frame, buffer and window sizes.
var awkwardSizes = []int{0, 1, 700, 1010, 1024, 16378, 16379, 16380, 16385, 65530, 65531, 300_000, 1<<20 + 1, 2 << 20}
