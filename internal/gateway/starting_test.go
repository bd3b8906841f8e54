package gateway

import (
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
)

// An apiserver listens for a second or so before it has read its roles, and is unready until then.
func TestARestartingAPIServersRefusalIsNotPassedOn(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, speaking func(client) client) {
		var knowsRoles atomic.Bool
		r := newRig(t)
		a := r.apiserver(func(w http.ResponseWriter, r *http.Request) {
			if !knowsRoles.Load() || r.URL.Query().Has("forbidden") {
				http.Error(w, "forbidden", http.StatusForbidden)
			}
		})
		var down atomic.Bool
		server := &http.Server{Handler: a.Config.Handler, ErrorLog: a.Config.ErrorLog}
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		go func() { _ = server.Serve(tls.NewListener(hangingUp{listener, &down}, a.TLS)) }()
		t.Cleanup(func() { server.Close() })
		server.SetKeepAlivesEnabled(false) // so that each probe dials
		a.URL = "https://" + listener.Addr().String()
		node := speaking(r.start(a).node())

		a.unready.Store(true)
		down.Store(true)
		eventually(t, "a dial to fail", func() bool { return node.call("GET", otherPath, "").status == http.StatusServiceUnavailable })
		down.Store(false)
		for _, call := range [][2]string{{"GET", otherPath}, {"PUT", leasePath}, {"GET", watchPath}, {"GET", "/api/v1/pods"}} {
			var got answer
			asked := a.served.Load()
			eventually(t, "the apiserver to be asked", func() bool {
				got = node.call(call[0], call[1], "")
				return a.served.Load() > asked
			})
			if got.header.Get("Retry-After") == "" {
				t.Errorf("%s gets %d %q, at which client-go does not ask again", call, got.status, got.body)
			}
		}
		// A refusal of these could be a backend's, and so could not be doubted.
		asked := a.served.Load()
		for _, call := range backendCalls {
			if node.call(call[0], call[1], "{}").want(t, 503).header.Get("Retry-After") == "" || a.served.Load() > asked {
				t.Errorf("%s was sent to an apiserver that starts, or has no Retry-After", call)
			}
		}

		knowsRoles.Store(true)
		a.unready.Store(false)
		eventually(t, "a true refusal", func() bool { return node.call("GET", otherPath+"?forbidden", "").status == http.StatusForbidden })
		node.call("GET", otherPath, "").want(t, 200)
	})
}

// backendCalls may be answered by a server behind the apiserver, after that has acted.
var backendCalls = [][2]string{
	{"POST", "/api/v1/namespaces/shop/services/web/proxy?order=1"},
	{"GET", "/api/v1/namespaces/shop/pods/web:80/prox%79/order"},
	{"POST", "/apis/orders.example.com/v1/namespaces/shop/orders"},
	{"GET", "/apis/orders.example.com/v1/namespaces/shop/orders/1/send"},
}

func TestWhatABackendMayHaveActedOnIsSentOnce(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, speaking func(client) client) {
		var orders atomic.Int64
		actAndRefuse := func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/api/v1/pods" {
				hang(w, r)
				return
			}
			orders.Add(1)
			http.Error(w, "forbidden", http.StatusForbidden)
		}
		r := newRig(t)
		r.start(r.apiserver(actAndRefuse), r.apiserver(actAndRefuse))
		defer r.node().open(watchPath).Close()
		node := speaking(r.node())
		for _, call := range backendCalls {
			const times = 20
			for range times {
				node.call(call[0], call[1], "{}").want(t, 403)
			}
			if got := orders.Swap(0); got != times {
				t.Errorf("%s was sent %d times, and has arrived %d times", call, times, got)
			}
		}
	})
}

// No dial fails, and no probe is cut short. The new process only fails its checks, as a busy one may too.
func TestAQuickRestartsRefusalIsNotPassedOn(t *testing.T) {
	t.Parallel()
	var restarted atomic.Bool
	r := newRig(t)
	a := r.apiserver(func(w http.ResponseWriter, _ *http.Request) {
		if restarted.Load() {
			http.Error(w, "forbidden", http.StatusForbidden)
		}
	})
	listener := makeSeverable(t, a)
	r.start(a)

	a.unready.Store(true)
	restarted.Store(true)
	listener.sever()
	eventually(t, "a probe of the new process", func() bool { return listener.accepted() && !r.apiservers.Ready() })
	var got answer
	eventually(t, "the new process to be asked", func() bool {
		got = r.node().call("GET", otherPath, "")
		return a.served.Load() > 0
	})
	got.want(t, 503)
}

// makeSeverable moves an apiserver to a severingListener, before a gateway is given it.
func makeSeverable(t *testing.T, a *apiserver) *severingListener {
	listener := &severingListener{Listener: must(net.Listen("tcp", "127.0.0.1:0"))}
	server := &http.Server{Handler: a.Config.Handler, ErrorLog: a.Config.ErrorLog}
	go func() { _ = server.Serve(tls.NewListener(listener, a.TLS)) }()
	t.Cleanup(func() { server.Close() })
	a.URL = "https://" + listener.Addr().String()
	return listener
}

// A severingListener ends its connections as the death of a process does, with no word from TLS.
type severingListener struct {
	net.Listener
	mu    sync.Mutex
	conns []net.Conn
}

func (l *severingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.conns = append(l.conns, conn)
	}
	return conn, err
}

func (l *severingListener) sever() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, conn := range l.conns {
		conn.Close()
	}
	l.conns = nil
}

// accepted reports whether there has been a connection since.
func (l *severingListener) accepted() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.conns) > 0
}

// A hangingUp listener ends each connection while its server is down, as a load balancer does.
type hangingUp struct {
	net.Listener
	down *atomic.Bool
}

func (l hangingUp) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil && l.down.Load() {
		conn.Close()
	}
	return conn, err
}
