package gateway

import (
	"bytes"
	"context"
	"net/http"
	"slices"

	apierrors "k8s.io/apimachinery/pkg/api/errors"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/front"
	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/usage"
)

// A handled request has a goroutine and an http.Request. It is any that is not framed.
type handled struct {
	request
	in      *http.Request
	verdict chan *apicall.Answer // nil to forward it
	cancel  context.CancelFunc   // of a status's request to an apiserver
}

func (h *handler) ServeHTTP(w http.ResponseWriter, in *http.Request) {
	if in.URL.Path == usage.Path {
		h.serveOperator(w, in)
		return
	}
	r := &handled{in: in, verdict: make(chan *apicall.Answer, 1)}
	r.sort(h, front.PeerOf(in.Context()), in.Method, in.URL.Path, in.URL.RawQuery, in.Header.Get("Authorization"))
	r.way, r.ctx = r, in.Context()
	fields := h2.FieldsOf(in.Header)
	r.introduce(fields)
	if r.unauthorized() {
		w.Header().Set("Connection", "close") // so that the certificate is judged anew
	}
	claim := r.fullClaim(fields)
	if !h.room.Take(claim) { // before any answer with a body, which waits for the caller to take it
		r.countRefusal(noRoom)
		apicall.Shed().Serve(w)
		return
	}
	defer h.room.Give(claim)
	if r.Kind == apicall.Watch {
		ctx, cancel := context.WithCancel(in.Context())
		defer cancel()
		defer h.watches.begin(r.peer, cancel)()
		r.in, r.ctx = in.WithContext(ctx), ctx
	}
	if r.Kind == apicall.Status {
		ctx, cancel := context.WithCancel(in.Context())
		defer cancel()
		r.in, r.cancel = in.WithContext(ctx), cancel
	}
	if r.unauthorized() {
		r.refuse(rejected, apicall.Failure(apierrors.NewUnauthorized("Unauthorized")))
	} else if r.path == "/readyz" && h.failUnready(w) {
		return
	} else if r.path == "/readyz" && !h.apiservers.Ready() { // the gateway renews Leases by itself
		r.reply(apicall.Answer{Status: http.StatusOK, Body: []byte("ok")})
	} else if failure := r.holdBody(w); failure != nil {
		r.refuse(rejected, apicall.Failure(failure))
	} else {
		r.consider(fields)
		r.proceed()
	}
	answer := <-r.verdict
	defer r.read.End(false)
	if answer != nil {
		answer.Serve(w)
	} else {
		r.proxy(w)
	}
}

func (r *handled) reply(a apicall.Answer) {
	a.Fields, a.Body = slices.Clone(a.Fields), bytes.Clone(a.Body)
	r.verdict <- &a
}

func (r *handled) forward() { r.verdict <- nil }

func (r *handled) giveUp() { r.cancel() }
