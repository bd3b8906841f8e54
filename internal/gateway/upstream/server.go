package upstream

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/awake"
	"example.com/keyspace.git/internal/gateway/debt"
	"example.com/keyspace.git/internal/gateway/identity"
	"example.com/keyspace.git/internal/gateway/poll"
)

// An apiserver's health, from worst to best. The best there is gets the requests, so a probe that fails everywhere stops nothing.
const (
	silent int32 = iota
	unready
	lateCache    // it is ready, but its cache of pods is behind the others'
	storeInDoubt // it is ready, but for its checks of the store or of a KMS
	ready
)

const (
	dialTimeout = 3 * time.Second
	// After a dial has failed, others fail at once for this long. So the requests that waited for it do not each wait for their own.
	dialRest = 100 * time.Millisecond
)

// A Server is one apiserver.
type Server struct {
	Host string
	// General says that it is not kept for Leases alone.
	General       bool
	forLeases     bool
	address, name string // to dial, and in its certificate
	dialer        net.Dialer
	loops         loops

	transports  atomic.Pointer[transports]
	health      atomic.Int32
	late        atomic.Bool                           // which the next probe enters in its health
	believes    atomic.Pointer[identity.ProxyHeaders] // nil until it has shown that it takes the gateway for a front proxy
	owed        [apicall.Kinds]debt.Debt              // requests whose answers have not begun
	recalls     [apicall.Kinds]recall
	watches     watchLoad
	loneWatches recall // which travel alone, so that no ping ends them
	failedDial  atomic.Pointer[failedDial]
	start       start
	troubledAt  atomic.Pointer[time.Time] // when it last failed its own checks, or nil
}

type failedDial struct {
	at  time.Time
	err error
}

// Ready reports whether the apiserver is ready, and believes the gateway. A fault of one shard or of a KMS does not count: it fails
// every apiserver's checks at once, and must not make all gateways unready or stop their direct writes to the other shards.
func (s *Server) Ready() bool { return s.health.Load() >= lateCache && s.believes.Load() != nil }

// Health is higher for an apiserver that passes more of its checks.
func (s *Server) Health() int32 { return s.health.Load() }

func (s *Server) String() string { return s.Host }

// HealthiestFirst orders apiservers.
func HealthiestFirst(a, b *Server) int { return cmp.Compare(b.health.Load(), a.health.Load()) }

// send needs a request whose context ends when it is over.
func (s *Server) send(r *http.Request, kind apicall.Kind, caller identity.Caller) (*http.Response, error) {
	r.URL.Scheme, r.URL.Host = "https", s.Host
	if caller.User == nil {
		identity.Standard.Strip(r)
	} else if headers := s.believes.Load(); headers != nil {
		headers.Name(r, caller.User)
	} else {
		return nil, ErrUnsent
	}
	starting, repeatable := s.start.underWay(), apicall.Repeatable(r.Method, pathOf(r))
	if starting && !repeatable {
		return nil, errStarting
	}
	s.owed[kind].Add()
	defer s.owed[kind].Settle()
	ctx, cancel := context.WithCancel(r.Context())
	join := func(to *recall) {
		over := to.add(cancel)
		context.AfterFunc(ctx, func() { over() })
	}
	if join(&s.recalls[kind]); kind == apicall.Watch && TravelsAlone(r, caller) {
		join(&s.loneWatches)
	}
	response, err := s.transports.Load().of(r, kind, caller).RoundTrip(r.WithContext(ctx))
	if err == nil && response.StatusCode == http.StatusForbidden && (starting || s.start.underWay()) && repeatable {
		return nil, errors.Join(errStarting, response.Body.Close())
	}
	if err == nil && response.StatusCode == http.StatusSwitchingProtocols { // whose connection net/http has let go of
		body := response.Body
		context.AfterFunc(ctx, func() { _ = body.Close() }) // an error means that it is closed
	}
	return response, err
}

// pathOf returns the path as an apiserver decodes it, but with no mark that would pass for the start of a query.
func pathOf(r *http.Request) string { return strings.ReplaceAll(r.URL.Path, "?", "%3F") }

func (s *Server) dial(ctx context.Context, config *tls.Config) (net.Conn, error) {
	if last := s.failedDial.Load(); last != nil && time.Since(last.at) < dialRest {
		return nil, last.err
	}
	conn, err := s.connect(ctx, config)
	if err == nil {
		return conn, nil
	}
	if err = fmt.Errorf("%w: %w", ErrUnsent, err); ctx.Err() == nil {
		s.failedDial.Store(&failedDial{time.Now(), err})
		s.health.Store(silent)
		s.start.noteFailure(err)
	}
	return nil, err
}

// connect leaves a socket that a loop could adopt.
func (s *Server) connect(ctx context.Context, config *tls.Config) (net.Conn, error) {
	ctx, cancel := awake.WithTimeout(ctx, dialTimeout)
	defer cancel()
	dialer := s.dialer
	dialer.Timeout = dialTimeout
	tcp, err := awake.Dial(ctx, dialer, s.address)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	conn := tls.Client(&poll.Socket{Conn: tcp}, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = tcp.Close() // nothing was sent
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return conn, nil
}

func (s *Server) dialTwo(ctx context.Context, config *tls.Config) (net.Conn, error) {
	conn, err := s.dial(ctx, config)
	if err != nil {
		return nil, err
	}
	if conn.(*tls.Conn).ConnectionState().NegotiatedProtocol != "h2" {
		_ = conn.Close() // nothing was written
		return nil, fmt.Errorf("%w: %s does not speak HTTP/2", ErrUnsent, s.address)
	}
	// Otherwise the kernel would go on to send the requests of a connection that was given up, whose callers have had 504.
	_ = socketOf(conn).Conn.(*net.TCPConn).SetLinger(0) // it fails only if the connection has
	return conn, nil
}

// speaking returns a configuration for dialling the apiserver.
func (s *Server) speaking(protocol string, base *tls.Config) *tls.Config {
	config := base.Clone()
	config.NextProtos, config.ServerName = []string{protocol}, cmp.Or(config.ServerName, s.name)
	return config
}
