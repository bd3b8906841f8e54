package gateway

import (
	"net/http"
	"slices"
	"strconv"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/front"
	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/identity"
	"example.com/keyspace.git/internal/gateway/room"
)

// introduce has an apiserver judge a stranger's token, so that a good one's request needs no connection to itself.
// All nodes with tokens are strangers when they come from a gateway that has died.
//
// Anybody can fill the strangers' room. So a connection may have one Lease and one other request waiting here in the memory that it has itself.
func (r *handled) introduce(fields []h2.Field) {
	if r.caller.Known || r.caller.ID == 0 {
		return
	}
	own := &r.peer.Introducing.Other
	if r.Kind == apicall.Lease {
		own = &r.peer.Introducing.Lease
	}
	switch claim := (room.Claim{Bytes: r.waitingBytes(fields)}); {
	case claim.Bytes <= front.ConnectionBytes/2 && !own.Swap(true):
		defer own.Store(false)
	case r.room.Take(claim):
		defer r.room.Give(claim)
	default:
		return
	}
	r.tryToken(r.caller)
	r.identify(r.caller.Authorization)
}

// tryToken returns the status with which an apiserver has answered a stranger's token, or 0. Requests with one token share a trial.
func (h *handler) tryToken(stranger identity.Caller) (status int) {
	answer, _, _ := h.introductions.Do(strconv.FormatUint(stranger.ID, 16), func() (any, error) {
		status := h.apiservers.Try(stranger)
		h.callers.Answered(stranger, status, false)
		return status, nil
	})
	return answer.(int)
}

// A newcomer holds a plain watch while an apiserver judges its token, and then has it sorted again. The gateway can neither serve
// nor resume a watch that goes through net/http, and every kube-proxy that connects begins with watches under a token that is new here.
type newcomer struct {
	*handler
	peer   *front.Peer
	caller identity.Caller
	head   h2.Head
}

// takeNewcomer takes a request that cannot be framed as it is. It returns nil to leave that to net/http.
func (r *request) takeNewcomer(head h2.Head) h2.Taker {
	if r.Kind != apicall.Watch || r.caller.Known || r.caller.ID == 0 || head.Length != 0 {
		return nil
	}
	n := &newcomer{r.handler, r.peer, r.caller, head}
	if !r.room.Take(n.claim()) {
		return nil
	}
	n.head.Fields = slices.Clone(head.Fields)
	return n
}

func (n *newcomer) claim() room.Claim {
	const stackBytes = 8 << 10
	return room.Claim{Bytes: stackBytes + headBytes(n.head.URI, n.head.Fields)}
}

func (n *newcomer) Arrived(stream *h2.Stream, _ []byte) {
	go func() {
		status := n.tryToken(n.caller)
		switch {
		case n.callers.Of(nil, n.caller.Authorization).Known:
			stream.Redirect(n.head, n.take(n.peer, n.head))
		case status == 0 || status == http.StatusTooManyRequests: // which says nothing of the token. client-go asks again
			n.metrics.count(apicall.Watch, unsent)
			h2.Refusal{RetryAfter: apicall.RetryAfter()}.Arrived(stream, nil)
		default:
			stream.Redirect(n.head, nil)
		}
	}()
}

func (n *newcomer) Sent(int)  {}
func (n *newcomer) Gone()     {}
func (n *newcomer) Released() { n.room.Give(n.claim()) }
