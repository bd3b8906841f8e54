package gateway

import (
	"errors"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	utilnet "k8s.io/apimachinery/pkg/util/net"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/gate"
	"example.com/keyspace.git/internal/gateway/identity"
	"example.com/keyspace.git/internal/gateway/upstream"
)

// A forwarder has apiservers answer requests, and passes on what it learns from their answers.
type forwarder struct {
	apiservers *upstream.Set
	callers    *identity.Callers
	gates      []*gate.Gate
	metrics    *metrics
	log        *log.Logger
}

// A watch keeps its buffer for minutes, and mostly has nothing to put in it.
var smallBuffers, largeBuffers = &buffers{size: 4 << 10}, &buffers{size: 32 << 10}

// forward leaves turn, which may be nil, as soon as the answer begins.
func (f *forwarder) forward(w http.ResponseWriter, r *Request, turn *gate.Turn, began time.Time) {
	x := &exchange{f, r, turn, began}
	proxy := httputil.ReverseProxy{Rewrite: keepUnchanged, Transport: x, ErrorHandler: x.fail, ErrorLog: f.log, BufferPool: largeBuffers}
	if r.Kind == apicall.Watch {
		proxy.BufferPool = smallBuffers
		f.tryToken(r)
	}
	proxy.ServeHTTP(w, r.Request)
}

// tryToken has an apiserver judge a stranger's token, so that its watch need not keep a connection to itself.
func (f *forwarder) tryToken(r *Request) {
	if r.Caller.Known || r.Caller.ID == 0 {
		return
	}
	try := &http.Request{URL: &url.URL{Path: "/api"}, Header: http.Header{"Authorization": r.Header["Authorization"], "User-Agent": {"keyspace-gateway"}}}
	if response, _, err := f.apiservers.Send(try.WithContext(r.Context()), apicall.Other, r.Caller); err == nil {
		defer response.Body.Close()
		f.callers.Answered(r.Caller, response.StatusCode)
		r.Caller = f.callers.Of(nil, r.Header.Get("Authorization"))
	}
}

// keepUnchanged puts back what a ReverseProxy takes out, and adds the caller's address for the audit log.
func keepUnchanged(r *httputil.ProxyRequest) {
	r.Out.URL.RawQuery = r.In.URL.RawQuery
	for _, name := range []string{"Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto"} {
		if values, ok := r.In.Header[name]; ok {
			r.Out.Header[name] = values
		}
	}
	utilnet.AppendForwardedForHeader(r.Out)
}

// An exchange is one request on its way through a ReverseProxy.
type exchange struct {
	*forwarder
	request *Request
	turn    *gate.Turn
	began   time.Time
}

func (x *exchange) RoundTrip(out *http.Request) (*http.Response, error) {
	r, sent := x.request, time.Now()
	response, from, err := x.apiservers.Send(out, r.Kind, r.Caller)
	if err != nil {
		return nil, err
	}
	// A refusal or a dry run is quick, and says nothing of how long the work takes.
	served := response.StatusCode < 300 && (r.URL.RawQuery == "" || !r.URL.Query().Has("dryRun"))
	if x.turn != nil {
		x.turn.Leave(served)
	}
	if r.Kind == apicall.Lease && r.Method != http.MethodGet && served && from.General {
		for _, g := range x.gates {
			g.LeaseTook(time.Since(sent))
		}
	}
	if r.Kind == apicall.Watch && response.StatusCode == http.StatusOK {
		response.Body = watchBody{response.Body}
	}
	x.callers.Answered(r.Caller, response.StatusCode)
	x.metrics.served(r.Kind, forwarded, time.Since(x.began))
	return response, nil
}

// fail gives Retry-After, at which client-go repeats even a write, only if the request was not sent.
func (x *exchange) fail(w http.ResponseWriter, _ *http.Request, err error) {
	failure := apierrors.NewTimeoutError("the gateway lost the apiserver's answer, so the request may have been applied", 0)
	switch {
	case errors.Is(err, upstream.ErrUnsent):
		x.metrics.count(x.request.Kind, unsent)
		w.Header().Set("Retry-After", apicall.RetryAfter())
		failure = apierrors.NewServiceUnavailable("the gateway has no apiserver for the request, and its log says why")
	case x.request.Context().Err() == nil:
		x.metrics.count(x.request.Kind, lost)
	}
	if x.request.Method == http.MethodGet && x.request.Header.Get("Upgrade") == "" {
		w.Header().Set("Retry-After", apicall.RetryAfter()) // client-go also repeats a read when it loses its own connection
	}
	apicall.Fail(w, failure)
}

type buffers struct {
	size int
	pool sync.Pool
}

func (b *buffers) Get() []byte {
	if buffer, ok := b.pool.Get().(*[]byte); ok {
		return *buffer
	}
	return make([]byte, b.size)
}

func (b *buffers) Put(buffer []byte) { b.pool.Put(&buffer) }
