package gateway

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"net/http/httputil"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/front"
	"example.com/keyspace.git/internal/gateway/room"
)

// A watch keeps its buffer for minutes, and mostly has nothing to put in it.
var smallBuffers, largeBuffers = &buffers{size: 4 << 10}, &buffers{size: 32 << 10}

// proxy has an apiserver answer the request.
func (r *handled) proxy(w http.ResponseWriter) {
	proxy := httputil.ReverseProxy{Rewrite: keepUnchanged, Transport: r, ErrorHandler: r.fail, ErrorLog: r.proxyLog, BufferPool: largeBuffers}
	if r.Kind == apicall.Watch {
		proxy.BufferPool = smallBuffers
	}
	if r.Kind == apicall.List {
		claim := r.answerClaim(room.ListAnswer)
		if !r.room.Take(claim) {
			r.fail(w, r.in, errNoRoom)
			return
		}
		defer r.room.Give(claim)
		r.in.URL.RawQuery = r.direct.Narrow(r.in.Context(), r.caller, r.Namespace, r.path, r.query)
		w = &listWriter{ResponseWriter: w, link: r.link, socket: r.peer.Socket()}
	}
	proxy.ServeHTTP(w, r.in)
}

// keepUnchanged puts back what a ReverseProxy takes out, and adds the caller's address for the audit log.
func keepUnchanged(r *httputil.ProxyRequest) {
	r.Out.URL.RawQuery = r.In.URL.RawQuery
	for _, name := range []string{"Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto"} {
		if values, ok := r.In.Header[name]; ok {
			r.Out.Header[name] = values
		}
	}
	addresses := slices.Concat(r.Out.Header["X-Forwarded-For"], []string{front.PeerOf(r.In.Context()).Addresses()})
	r.Out.Header.Set("X-Forwarded-For", strings.Join(addresses, ", "))
}

// RoundTrip is for the ReverseProxy.
func (r *handled) RoundTrip(out *http.Request) (*http.Response, error) {
	eventPage := r.isKubectlsEventPage(out)
	if eventPage {
		out.Header.Del("Accept-Encoding")
	}
	sent := time.Now()
	response, from, err := r.apiservers.Send(out, r.Kind, r.caller, r.preferredServer())
	if err != nil {
		return nil, err
	}
	if r.mayBeRefusal(response.StatusCode) && apicall.StoreRefused(peek(response, apicall.MostRefusalBytes)) {
		return nil, errors.Join(errStoreRefused, response.Body.Close())
	}
	if eventPage {
		if refusal := r.refuseLongEventList(out, response, time.Since(sent)); refusal != nil {
			return nil, errors.Join(refusal, response.Body.Close())
		}
	}
	if r.read != nil && response.StatusCode != http.StatusSwitchingProtocols {
		r.read.Began(response.StatusCode, response.Header.Get("Content-Encoding"))
		response.Body = meteredBody{response.Body, r.read, r.tally()}
	} else {
		r.read.End(false) // a WebSocket is not followed
	}
	if r.forwarded(response.StatusCode, from, sent); r.endsCleanly(response.StatusCode) {
		response.Body = r.watchBody(response)
	}
	return response, nil
}

// peek returns the start of an answer's body, and leaves it to be read. A later read meets any error.
func peek(response *http.Response, bytes int) []byte {
	body := bufio.NewReaderSize(response.Body, bytes)
	start, _ := body.Peek(bytes)
	response.Body = struct {
		io.Reader
		io.Closer
	}{body, response.Body}
	return start
}

func (r *handled) fail(w http.ResponseWriter, _ *http.Request, err error) {
	r.unanswered(err, r.method == http.MethodGet && r.in.Header.Get("Upgrade") == "").Serve(w)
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
