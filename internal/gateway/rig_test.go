package gateway

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	authentication "k8s.io/api/authentication/v1"
	"k8s.io/client-go/util/cert"
	"k8s.io/client-go/util/keyutil"

	"example.com/keyspace.git/internal/gateway/identity"
)

const (
	leasePath = "/apis/coordination.k8s.io/v1/namespaces/kube-node-lease/leases/a"
	eventPath = "/api/v1/namespaces/shop/events"
	watchPath = "/api/v1/pods?watch=true"
	otherPath = "/api/v1/nodes/a"

	patience = 30 * time.Second
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited %v for %s", patience, what)
		}
	}
}

// issue makes a certificate for clients and servers on loopback, or an authority's if by is nil.
func issue(by *tls.Certificate, life time.Duration, name string, groups ...string) *tls.Certificate {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name, Organization: groups}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(life),
		IPAddresses: []net.IP{{127, 0, 0, 1}}, IsCA: by == nil, BasicConstraintsValid: true,
	}
	if by == nil {
		by = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	der := must(x509.CreateCertificate(rand.Reader, template, by.Leaf, key.Public(), by.PrivateKey))
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: must(x509.ParseCertificate(der))}
}

// A rig is a gateway in front of mock apiservers.
type rig struct {
	*Gateway
	t                   testing.TB
	options             Options
	address             string
	ca, proxyCA, nodeID *tls.Certificate
}

func newRig(t testing.TB) *rig {
	dir := t.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	r := &rig{t: t, ca: issue(nil, time.Hour, "cluster"), proxyCA: issue(nil, time.Hour, "proxies")}
	r.nodeID = issue(r.ca, time.Hour, "system:node:a", "system:nodes")
	files := identity.Files{Kubeconfig: in("kubeconfig"), Cert: in("tls.crt"), Key: in("tls.key"), ClientCA: in("clients.crt"), ProxyCert: in("proxy.crt"), ProxyKey: in("proxy.key")}
	r.options = Options{Files: files, Memory: 16 << 30, Pulse: func(bool) {}, Log: slog.New(slog.DiscardHandler)}
	r.save(r.ca, in("ca.crt"), "")
	r.save(r.ca, files.ClientCA, "")
	r.save(issue(r.ca, time.Hour, "gateway"), files.Cert, files.Key)
	r.save(issue(r.proxyCA, time.Hour, "proxy"), files.ProxyCert, files.ProxyKey)
	r.write(files.Kubeconfig, []byte(`
current-context: a
contexts: [{name: a, context: {cluster: a, user: a}}]
clusters: [{name: a, cluster: {server: "https://127.0.0.1:0", certificate-authority: ca.crt}}]
users: [{name: a, user: {token: gateway}}]`))
	return r
}

func (r *rig) write(name string, content []byte) {
	if err := os.WriteFile(name, content, 0o600); err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) save(c *tls.Certificate, certFile, keyFile string) {
	if r.write(certFile, must(cert.EncodeCertificates(c.Leaf))); keyFile != "" {
		r.write(keyFile, must(keyutil.MarshalPrivateKeyToPEM(c.PrivateKey)))
	}
}

func (r *rig) start(apiservers ...*apiserver) *rig {
	for _, a := range apiservers {
		r.options.APIServers = append(r.options.APIServers, a.URL)
	}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	r.address, r.Gateway = listener.Addr().String(), must(Start(func() (net.Listener, error) { return listener, nil }, r.options))
	r.t.Cleanup(func() {
		r.front.Shutdown(r.t.Context())
		r.stop()
	})
	for _, a := range apiservers {
		if !a.ignoresProxies.Load() {
			r.await(a, true)
		}
	}
	return r
}

func (r *rig) await(a *apiserver, ready bool) {
	for _, s := range r.apiservers.Servers() {
		if "https://"+s.Host == a.URL {
			eventually(r.t, "a probe", func() bool { return s.Ready() == ready })
		}
	}
}

// before starts a gateway in front of one apiserver.
func before(t testing.TB, serve http.HandlerFunc) *rig {
	r := newRig(t)
	return r.start(r.apiserver(serve))
}

// An apiserver answers the gateway's own questions, and leaves the rest to a test.
type apiserver struct {
	*httptest.Server
	served, connections, tokenReviews   atomic.Int64
	unready, lacksStore, ignoresProxies atomic.Bool
	lacksKMS, lags                      atomic.Bool
	frozen                              sync.RWMutex
	roster                              *mockRoster
}

func (r *rig) apiserver(serve http.HandlerFunc) *apiserver {
	a := &apiserver{roster: new(mockRoster)}
	a.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch path := r.URL.Path; {
		case r.Header.Get("Authorization") == "Bearer bad":
			w.Header().Set("Connection", "close")
			w.WriteHeader(http.StatusUnauthorized)
		case path == "/readyz" && a.unready.Load(), path == "/readyz" && a.lacksStore.Load() && !slices.Contains(r.URL.Query()["exclude"], "etcd-readiness"),
			path == "/readyz" && a.lacksKMS.Load() && !slices.Contains(r.URL.Query()["exclude"], "kms-providers"):
			w.WriteHeader(http.StatusInternalServerError)
		case path == "/readyz" || path == "/api":
		case path == probedNode && a.lacksStore.Load():
			<-r.Context().Done()
		case path == probedNode:
			w.WriteHeader(http.StatusNotFound)
		case strings.HasSuffix(path, "/kube-public/pods") && a.lags.Load():
			w.WriteHeader(http.StatusGatewayTimeout)
		case strings.HasSuffix(path, "/kube-public/pods"):
			fmt.Fprint(w, `{"metadata": {"resourceVersion": "7"}}`)
		case strings.HasSuffix(path, "/selfsubjectreviews"):
			var review authentication.SelfSubjectReview
			if review.Status.UserInfo.Username = certificateName(r); !a.ignoresProxies.Load() {
				review.Status.UserInfo = authentication.UserInfo{Username: r.Header.Get("X-Remote-User"), Groups: r.Header["X-Remote-Group"]}
			}
			if token := r.Header.Get("Authorization"); token != "" {
				if a.tokenReviews.Add(1); strings.HasPrefix(token, "Bearer node") {
					review.Status.UserInfo.Groups = []string{"system:nodes"}
				}
			}
			_ = json.NewEncoder(w).Encode(review)
		case strings.HasSuffix(path, "/extension-apiserver-authentication"):
			fmt.Fprint(w, `{"data": {"requestheader-username-headers": "[\"x-sso-user\", \"X-Remote-User\"]"}}`)
		case strings.Contains(path, "/kube-public/leases") && strings.Contains(r.RequestURI, "keyspace-gateway-load"):
			a.roster.ServeHTTP(w, r)
		default:
			if a.served.Add(1); serve != nil {
				serve(w, r)
			}
		}
	}))
	a.EnableHTTP2, a.Listener = true, freezingListener{a.Listener, a}
	a.Config.HTTP2, a.Config.ErrorLog = &http.HTTP2Config{MaxConcurrentStreams: 100}, log.New(io.Discard, "", 0)
	a.TLS = &tls.Config{Certificates: []tls.Certificate{*issue(r.ca, time.Hour, "apiserver")}, ClientAuth: tls.RequestClientCert, NextProtos: []string{"h2", "http/1.1"}}
	a.StartTLS()
	r.t.Cleanup(a.kill)
	return a
}

func (a *apiserver) kill() { a.Config.Close() }

func certificateName(r *http.Request) string {
	if len(r.TLS.PeerCertificates) == 0 {
		return ""
	}
	return r.TLS.PeerCertificates[0].Subject.CommonName
}

type freezingListener struct {
	net.Listener
	of *apiserver
}

func (l freezingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	l.of.connections.Add(1)
	return freezingConn{conn, &l.of.frozen}, err
}

type freezingConn struct {
	net.Conn
	frozen *sync.RWMutex
}

func (c freezingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.frozen.RLock()
	defer c.frozen.RUnlock()
	return n, err
}

// A client has a connection of its own.
type client struct {
	*http.Transport
	rig *rig
}

// client shows a certificate, unless that is nil.
func (r *rig) client(id *tls.Certificate) client {
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	if config.RootCAs.AddCert(r.ca.Leaf); id != nil {
		config.Certificates = []tls.Certificate{*id}
	}
	return client{&http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true, DisableCompression: true}, r}
}

func (r *rig) node() client { return r.client(r.nodeID) }

// inBothProtocols runs a test with a way to make its clients speak HTTP/2, and again HTTP/1.1.
func inBothProtocols(t *testing.T, test func(t *testing.T, speaking func(client) client)) {
	for name, two := range map[string]bool{"HTTP2": true, "HTTP1": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, func(c client) client {
				c.ForceAttemptHTTP2 = two
				return c
			})
		})
	}
}

func (c client) request(method, path string, body io.Reader, headers ...string) *http.Request {
	ctx, cancel := context.WithTimeout(c.rig.t.Context(), 2*patience)
	c.rig.t.Cleanup(cancel)
	r := must(http.NewRequestWithContext(ctx, method, "https://"+c.rig.address+path, body))
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		r.Header.Add(name, value)
	}
	return r
}

// An answer has the status 0, and the error for a body, if the request has failed.
type answer struct {
	status int
	header http.Header
	body   string
}

func (c client) do(r *http.Request) answer {
	response, err := c.RoundTrip(r)
	if err != nil {
		return answer{body: err.Error()}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return answer{body: err.Error()}
	}
	return answer{response.StatusCode, response.Header, string(body)}
}

func (c client) call(method, path, body string, headers ...string) answer {
	return c.do(c.request(method, path, strings.NewReader(body), headers...))
}

// open returns the body of an answer that goes on.
func (c client) open(path string, headers ...string) io.ReadCloser {
	return must(c.RoundTrip(c.request("GET", path, nil, headers...))).Body //nolint:bodyclose // the caller's
}

func (a answer) want(t testing.TB, status int) answer {
	t.Helper()
	if a.status != status {
		t.Errorf("got %d %.200q, want %d", a.status, a.body, status)
	}
	return a
}

// hang begins an answer, and never ends it.
func hang(w http.ResponseWriter, r *http.Request) {
	w.(http.Flusher).Flush()
	<-r.Context().Done()
}
