package upstream

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/net/dns/dnsmessage"
)

// resolveToTwo answers each query for IPv4 addresses with 127.0.0.1, twice.
func resolveToTwo(context.Context, string, string) (net.Conn, error) {
	client, server := net.Pipe()
	go func() {
		defer server.Close()
		var size uint16
		var m dnsmessage.Message
		_ = binary.Read(server, binary.BigEndian, &size) // the query then does not unpack
		query, _ := io.ReadAll(io.LimitReader(server, int64(size)))
		if m.Unpack(query) != nil {
			return
		}
		if q := m.Questions[0]; q.Type == dnsmessage.TypeA {
			a := dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, 1}}}
			m.Answers = []dnsmessage.Resource{a, a}
		}
		m.Response, m.Authoritative = true, true
		answer, _ := m.Pack()
		_, _ = server.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...))
	}()
	return client, nil
}

func TestANamesSecondAddressIsTriedIfItsFirstIsSilent(t *testing.T) {
	apiserver := httptest.NewTLSServer(http.NotFoundHandler())
	defer apiserver.Close()
	var attempts atomic.Int32
	s := &Server{address: strings.Replace(apiserver.Listener.Addr().String(), "127.0.0.1", "api.test.", 1), dialer: net.Dialer{
		Resolver: &net.Resolver{PreferGo: true, Dial: resolveToTwo},
		ControlContext: func(ctx context.Context, _, _ string, _ syscall.RawConn) error {
			if attempts.Add(1) == 1 {
				<-ctx.Done()
			}
			return ctx.Err()
		},
	}}
	conn, err := s.connect(t.Context(), &tls.Config{InsecureSkipVerify: true})
	if err != nil {
		t.Fatalf("after %d attempts: %v", attempts.Load(), err)
	}
	_ = conn.Close()
}

func TestAProbeThatTimesOutSaysSo(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	cancel(context.DeadlineExceeded)
	silent := roundTripper(func(r *http.Request) (*http.Response, error) { return nil, r.Context().Err() })
	if _, err := ask(silent, httptest.NewRequestWithContext(ctx, http.MethodGet, "/readyz", nil), nil); !errors.Is(err, context.DeadlineExceeded) {
		t.Error(err)
	}
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }
