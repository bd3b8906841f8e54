package gateway

import (
	"crypto/tls"
	"net"
	"net/http"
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
		// This refusal may be a backend's, which must not get the request twice.
		eventually(t, "a proxied request's 403", func() bool {
			return node.call("POST", "/api/v1/namespaces/shop/services/web/proxy?order=1", "{}").status == http.StatusForbidden
		})

		knowsRoles.Store(true)
		a.unready.Store(false)
		eventually(t, "a true refusal", func() bool { return node.call("GET", otherPath+"?forbidden", "").status == http.StatusForbidden })
		node.call("GET", otherPath, "").want(t, 200)
	})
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
