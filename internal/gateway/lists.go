package gateway

import (
	"errors"
	"io"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/listgate"
)

// forwardByCost has a list, or a watch that begins with every object, take a turn by what its like have cost.
func (r *request) forwardByCost() {
	request := listgate.Request{Resource: r.Resource}
	if r.Kind == apicall.List || r.Kind == apicall.Watch && r.Name == "" {
		request.Shape, request.Form = listgate.ShapeOf(r.Kind == apicall.Watch, r.path, r.query, r.accept)
	}
	if request.Form == listgate.Ungated || r.asksOnly {
		r.forwardInTurn()
		return
	}
	request.Flow, request.Account = r.caller.Flow(), r.caller.Account()
	turn := r.turn
	waits := r.lists.Enter(r.ctx, request, func(read *listgate.Read) {
		if r.read = read; read == nil {
			turn.Leave(false)
			r.refuse(shed, apicall.Shed())
		} else {
			r.forwardInTurn()
		}
	})
	if waits {
		turn.Leave(false) // since a seat is for what an apiserver works on
	}
}

// shareLists gives the gateway its part of the wide reads that the ready apiservers can bear.
func (h *handler) shareLists(gateways int) { h.lists.Share(h.apiservers.CountReady(), gateways) }

// A meteredBody tells a read what it has cost.
type meteredBody struct {
	io.ReadCloser
	read *listgate.Read
}

func (b meteredBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.read.Received(p[:n])
	if errors.Is(err, io.EOF) {
		b.read.End(b.read.Form == listgate.List)
	}
	return n, err
}
