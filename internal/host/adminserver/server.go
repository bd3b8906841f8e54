// Package adminserver serves the admin port of a replica, a router or a supervisor, and decides who may use it.
package adminserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/pprof"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/keyspace.git/internal/host/build"
	"example.com/keyspace.git/internal/wire/trust"
)

// CommonRoutes returns the routes and metrics that every process of the store serves. lastBackup returns a Unix time.
func CommonRoutes(store *trust.Store, lastBackup func() float64) (*http.ServeMux, prometheus.Registerer) {
	routes, registry := Routes()
	routes.HandleFunc("/debug/pprof/", pprof.Index)
	routes.HandleFunc("/debug/pprof/profile", pprof.Profile)
	routes.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	routes.HandleFunc("/debug/pprof/trace", pprof.Trace)
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "keyspace_backup_timestamp_seconds", Help: "When the last backup that this machine has heard of was finished, or 0.",
	}, lastBackup))
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "keyspace_certificate_expiry_timestamp_seconds",
		Help: "When the certificate in use expires. Infinite without TLS.",
	}, func() float64 {
		if store == nil {
			return math.Inf(1)
		}
		return float64(store.Expiry().Unix())
	}))
	return routes, registry
}

// Routes returns the route for metrics, and the metrics of any process. It has no profiles, so it may be served without TLS.
func Routes() (*http.ServeMux, prometheus.Registerer) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	this := build.This()
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "keyspace_build_info", Help: "Always 1. The labels name the build that the process runs.",
		ConstLabels: prometheus.Labels{"version": this.Version, "protocol": strconv.Itoa(int(this.Protocol))},
	}, func() float64 { return 1 }))
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	return routes, registry
}

// Serve starts an admin server.
func Serve(address string, routes http.Handler, store *trust.Store, log *slog.Logger) (*http.Server, error) {
	// A command whose machine has died keeps its hold on the catalog until its connections are given up.
	config := net.ListenConfig{KeepAliveConfig: keepAlive}
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	server := &http.Server{
		// A plaintext port on loopback is within reach of any web page in a local browser.
		Handler:           http.NewCrossOriginProtection().Handler(RefuseOtherNames(address, guard(store, routes))),
		ConnContext:       withConn,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelWarn),
	}
	if store != nil {
		listener, server.ConnState = tls.NewListener(listener, store.ServerTLS(trust.Monitor)), holdIn(store)
	}
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			log.Error("the admin server stopped", "error", err)
		}
	}()
	return server, nil
}

// holdIn has a store hold each connection from its first request on.
func holdIn(store *trust.Store) func(net.Conn, http.ConnState) {
	var releases sync.Map
	return func(conn net.Conn, state http.ConnState) {
		switch release, held := releases.Load(conn); {
		case state == http.StateActive && !held:
			if secured := new(conn.(*tls.Conn).ConnectionState()); !store.Removed(secured) { // guard lets that ask only what is soon answered
				releases.Store(conn, store.Hold(secured, func() { _ = conn.Close() }))
			}
		case state == http.StateClosed && held:
			releases.Delete(conn)
			release.(func())()
		}
	}
}

// A RefusalError is an error with an HTTP status of its own.
type RefusalError struct {
	Status int
	Cause  error
}

func (r RefusalError) Error() string { return r.Cause.Error() }

// maxRequestBytes has room for two copies of the largest cluster file.
const maxRequestBytes = 32 << 20

// Decode reads a request's JSON.
func Decode(r *http.Request, into any) error {
	return json.NewDecoder(io.LimitReader(r.Body, maxRequestBytes)).Decode(into)
}

// Answer makes a handler that replies with JSON, or with the error. Its status is 409 unless that is a RefusalError.
func Answer(do func(*http.Request) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		reply, err := do(r)
		if err != nil {
			refusal, _ := errors.AsType[RefusalError](err)
			http.Error(w, err.Error(), cmp.Or(refusal.Status, http.StatusConflict))
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(reply) // fails only if the asker has gone
	}
}

// guard keeps monitors to metrics and health, and profiles, which show memory's content, to this machine.
func guard(store *trust.Store, next http.Handler) http.Handler {
	this := build.String()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch path := r.URL.Path; {
		case store.Recheck(r.TLS) != nil:
			http.Error(w, "this certificate no longer holds", http.StatusForbidden)
		case path != "/metrics" && path != "/readyz" && path != "/livez" && !store.Allows(r.TLS, trust.Admin) && !asksIfRemoved(store, r):
			http.Error(w, "this needs an administrator's certificate", http.StatusForbidden)
		case strings.HasPrefix(path, "/debug/") && !fromThisMachine(r):
			http.Error(w, "profiles are served only to this machine", http.StatusForbidden)
		default:
			w.Header().Set(build.Header, this)
			next.ServeHTTP(w, r)
		}
	})
}

// asksIfRemoved reports whether a request is one by which a removed machine finds out that it must stop.
func asksIfRemoved(store *trust.Store, r *http.Request) bool {
	return store.Removed(r.TLS) && r.Method == http.MethodGet && (r.URL.Path == "/catalog" || r.URL.Path == "/status")
}

// RefuseOtherNames keeps out a web page whose own name has been made to resolve
// to loopback. The browser takes that for one origin, and would let it read everything.
// A browser always names a host, so a request that names none passes. HAProxy's plain check is one.
func RefuseOtherNames(address string, next http.Handler) http.Handler {
	hostOf := func(address string) string { return (&url.URL{Host: address}).Hostname() }
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		local, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
		name := hostOf(r.Host)
		if r.TLS == nil && local != nil && local.IP.IsLoopback() && net.ParseIP(name) == nil && r.Host != "" && name != "localhost" && name != hostOf(address) {
			http.Error(w, "ask for this port by its address", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func fromThisMachine(r *http.Request) bool {
	local, _ := r.Context().Value(http.LocalAddrContextKey).(net.Addr)
	return trust.SameMachine(local, r.RemoteAddr)
}
