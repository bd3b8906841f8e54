package upstream

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"k8s.io/client-go/rest"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/identity"
)

// ways says how each kind of request travels.
var ways = [apicall.Kinds]struct {
	// window is how much of an answer the gateway takes ahead of its caller.
	window int
	// silence is how long a connection may ignore a ping, after which its requests fail. A kubelet gives
	// a renewal 10 s, which leaves time for a second try. Watches cost much to start again, so they get longer.
	silence time.Duration
	// coresPerLoop is for how many of the gateway's cores one more loop reads Relays. It is 0 for a kind that has none.
	coresPerLoop int
}{
	apicall.Lease:  {64 << 10, 3 * time.Second, 16},
	apicall.Event:  {64 << 10, 3 * time.Second, 8},
	apicall.Status: {64 << 10, 10 * time.Second, 8},
	apicall.Watch:  {64 << 10, 10 * time.Second, 4},
	apicall.List:   {512 << 10, 10 * time.Second, 0},
	apicall.Other:  {256 << 10, 10 * time.Second, 16},
}

// Window returns the most bytes of an answer that the gateway holds for a caller that does not read it.
func Window(kind apicall.Kind) int { return ways[kind].window }

// An apiserver tries so many tokens at once.
const mostTrials = 32

// transports are the connections to one apiserver that were made with one reading of the credentials.
type transports struct {
	proxy, bare *pools            // with the front proxy's certificate, and with none
	own         http.RoundTripper // with the kubeconfig's user
	trials      *http.Transport   // for Try
}

type pools struct {
	relays [apicall.Kinds]clients
	shared [apicall.Kinds]sharing // HTTP/2
	single *http.Transport        // HTTP/1.1, with a connection for each request
}

func newTransports(credentials *identity.Credentials, s *Server) (*transports, error) {
	config := rest.CopyConfig(credentials.Own)
	config.Dial = s.start.dialWitness
	own, err := rest.TransportFor(config)
	proxy := credentials.Anonymous.Clone()
	proxy.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &credentials.Proxy, nil }
	one := s.speaking("http/1.1", credentials.Anonymous)
	trials := &http.Transport{
		DialTLSContext:  func(ctx context.Context, _, _ string) (net.Conn, error) { return s.dial(ctx, one) },
		MaxConnsPerHost: mostTrials, MaxIdleConnsPerHost: mostTrials,
	}
	return &transports{trials: trials, proxy: newPools(proxy, s), bare: newPools(credentials.Anonymous, s), own: own}, err
}

func newPools(config *tls.Config, s *Server) *pools {
	p, one, two := new(pools), s.speaking("http/1.1", config), s.speaking("h2", config)
	one.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	p.single = &http.Transport{
		DialTLSContext:     func(ctx context.Context, _, _ string) (net.Conn, error) { return s.dial(ctx, one) },
		DisableCompression: true, DisableKeepAlives: true,
	}
	for kind := range s.loops {
		p.relays[kind].dial = func() (*h2.Client, error) { return s.dialClient(two, kind) }
	}
	for kind, way := range ways {
		dialTwo := func(ctx context.Context, _, _ string) (net.Conn, error) {
			conn, err := s.dialTwo(ctx, two)
			if err == nil {
				socketOf(conn).Conn = share(socketOf(conn).Conn, way.silence)
			}
			return conn, err
		}
		// Idle connections are left for the apiserver to close. With an IdleConnTimeout, net/http can miscount them, and would never dial again.
		p.shared[kind] = sharing{&http.Transport{
			DialTLSContext: dialTwo, ForceAttemptHTTP2: true, DisableCompression: true,
			MaxConnsPerHost: 1, // of those with a stream to spare. Otherwise each request that finds none would dial
			HTTP2: &http.HTTP2Config{
				MaxReceiveBufferPerStream: way.window, SendPingTimeout: way.silence / h2.LooksInSilence,
				PingTimeout: time.Hour, // the sharedConn's watchdog comes first
			},
		}}
	}
	return p
}

func (t *transports) poolsOf(caller identity.Caller) *pools {
	if caller.User != nil {
		return t.proxy
	}
	return t.bare
}

func (t *transports) of(r *http.Request, kind apicall.Kind, caller identity.Caller) http.RoundTripper {
	p := t.poolsOf(caller)
	if TravelsAlone(r, caller) {
		return p.single
	}
	return p.shared[kind]
}

// TravelsAlone reports whether a request needs a connection to itself. Strangers do, since an
// apiserver ends an HTTP/2 connection on which a request is anonymous or has a bad token.
func TravelsAlone(r *http.Request, caller identity.Caller) bool {
	return !caller.Known || r.Header.Get("Upgrade") != ""
}

// retire closes the idle connections. The apiserver closes the others once they are idle too.
func (t *transports) retire() {
	if t == nil {
		return
	}
	t.trials.CloseIdleConnections()
	for _, p := range []*pools{t.proxy, t.bare} {
		for kind := range ways {
			p.relays[kind].retire()
			p.shared[kind].CloseIdleConnections()
		}
	}
}
