package gateway

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"time"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/gate"
	"example.com/keyspace.git/internal/gateway/upstream"
	"example.com/keyspace.git/internal/wire/pause"
)

// widestWindow is for each apiserver. By default one has at least 73 seats at the level node-high.
const widestWindow = 16

// nodeWindows bound the nodes' requests for Nodes. An apiserver serves those and renewals at one priority level, so while
// the shard with the Nodes is down they would take all of its seats. What can hang while the rest does not has its own window:
// a cache may still answer then, and a webhook may match only one sort of write.
type nodeWindows struct{ registrations, statuses, otherWrites, reads, cachedReads *gate.Window }

func newNodeWindows(apiservers int) nodeWindows {
	window := func() *gate.Window { return gate.NewWindow(widestWindow * apiservers) }
	return nodeWindows{window(), window(), window(), window(), window()}
}

// window returns the one that a request must enter before it is forwarded, or nil.
func (r *request) window() *gate.Window {
	switch {
	case !r.OfNodes || !r.caller.Node:
		return nil
	case r.Kind == apicall.Status:
		return r.nodes.statuses
	case r.method == http.MethodPost:
		return r.nodes.registrations
	case r.method != http.MethodGet:
		return r.nodes.otherWrites
	}
	if query, _ := url.ParseQuery(r.query); query.Get("resourceVersion") != "" || r.Kind == apicall.Watch { // the apiserver also skips the pairs that do not parse
		return r.nodes.cachedReads
	}
	return r.nodes.reads
}

// forwardInTurn lets a status wait for the rest of its patience. Any other request waits as long as its caller, as it would for the store.
// The window judges a status or a read by its node's last one.
func (r *request) forwardInTurn() {
	window := r.window()
	if window == nil {
		r.way.forward()
		return
	}
	waiting, cancel, sender := r.ctx, func() {}, uint64(0)
	if r.Kind == apicall.Status || r.method == http.MethodGet {
		sender = r.caller.ID
	}
	if r.Kind == apicall.Status {
		waiting, cancel = context.WithDeadline(r.ctx, r.began.Add(statusPolicy.Patience))
	}
	window.Enter(waiting, sender, r.way.giveUp, func(pass *gate.Pass) {
		cancel()
		if r.pass = pass; pass == nil {
			r.turn.Leave(false)
			r.refuse(shed, apicall.Shed())
		} else {
			r.way.forward()
		}
	})
}

// probedNode does not exist, but only the store can say so.
const probedNode = "/api/v1/nodes/keyspace-gateway-probe"

// probeStalledStatuses reads a Node whenever nodes' statuses are stalled, to learn whether the store or a webhook holds them. It returns when ctx ends.
func (h *handler) probeStalledStatuses(ctx context.Context) {
	const every, promptly = 100 * time.Millisecond, time.Second
	for pause.For(ctx, every) {
		if !h.nodes.statuses.Stalled() {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, promptly)
		err := h.apiservers.Ask(asking, http.MethodGet, probedNode, nil, nil)
		cancel()
		refusal, refused := errors.AsType[*upstream.StatusError](err)
		if err == nil || refused && fromTheStore(refusal.Code) {
			h.nodes.statuses.StoreAnswers()
		}
	}
}

// fromTheStore reports whether an apiserver must have found, or missed, an object to give a status.
func fromTheStore(status int) bool {
	return status < http.StatusMultipleChoices || status == http.StatusNotFound || status == http.StatusConflict
}
