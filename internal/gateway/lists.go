package gateway

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"strings"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/listgate"
	"example.com/keyspace.git/internal/gateway/upstream"
	"example.com/keyspace.git/internal/gateway/usage"
)

// forwardByCost has a list, or a watch that begins with every object, take a turn by what its like have cost.
func (r *request) forwardByCost() {
	shape, form := r.listShape()
	if form == listgate.Ungated || r.asksOnly {
		r.forwardInTurn()
		return
	}
	r.awaitReadsTurn(r.caller.Flow(), shape, form, r.forwardInTurn)
}

func (r *request) listShape() (listgate.Shape, listgate.Form) {
	if r.Kind == apicall.List || r.Kind == apicall.Watch && r.Name == "" {
		return listgate.ShapeOf(r.Kind == apicall.Watch, r.path, r.query, r.accept)
	}
	return listgate.Shape{}, listgate.Ungated
}

// getNeedsTurn leaves out the nodes' gets, which other gates pace, and which their pods' statuses wait for. A list of one object by name counts as a get.
func (r *request) getNeedsTurn() bool {
	if r.caller.Node || r.method != http.MethodGet || r.Kind == apicall.Watch || r.read != nil || r.asksOnly || r.Streams || asksForHealth(r.path) {
		return false
	}
	_, form := r.listShape()
	return form == listgate.Ungated
}

// proceedByCost has a get take its turn before it asks for a seat, so that the last gate still sees all gets that are at the apiservers.
func (r *request) proceedByCost() {
	flow := r.caller.Flow()
	r.awaitReadsTurn(flow, listgate.ShapeOfGet(flow, cmp.Or(r.Resource, r.path)), listgate.Get, r.proceed)
}

func (r *request) awaitReadsTurn(flow uint64, shape listgate.Shape, form listgate.Form, next func()) {
	turn := r.turn
	request := listgate.Request{Resource: r.Resource, Shape: shape, Flow: flow, Account: r.caller.Account(), Form: form}
	verdict := func(read *listgate.Read) {
		if r.read = read; read == nil {
			turn.Leave(false)
			r.refuse(shed, apicall.Shed())
		} else {
			next()
		}
	}
	go func() { // since this may be a poll loop
		if waits := r.lists.Enter(r.ctx, request, verdict); waits {
			turn.Leave(false) // since a seat is for what an apiserver works on
		}
	}()
}

func asksForHealth(path string) bool {
	return strings.HasPrefix(path, "/readyz") || strings.HasPrefix(path, "/livez") || strings.HasPrefix(path, "/healthz")
}

// preferredServer returns the apiserver for a wide read, or nil if any will do.
func (r *request) preferredServer() *upstream.Server {
	place, wide := r.read.Lane()
	if !wide {
		return nil
	}
	return r.apiservers.At(place)
}

// A meteredBody tells a read what it has cost.
type meteredBody struct {
	io.ReadCloser
	read  *listgate.Read
	tally *usage.Tally
}

func (b meteredBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.read.Received(p[:n])
	b.tally.Brought(n)
	if errors.Is(err, io.EOF) {
		b.read.End(b.read.Form == listgate.List || b.read.Form == listgate.Get)
	}
	return n, err
}
