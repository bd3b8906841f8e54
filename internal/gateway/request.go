package gateway

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/auditlog"
	"example.com/keyspace.git/internal/gateway/direct"
	"example.com/keyspace.git/internal/gateway/front"
	"example.com/keyspace.git/internal/gateway/gate"
	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/identity"
	"example.com/keyspace.git/internal/gateway/listgate"
	"example.com/keyspace.git/internal/gateway/podstatus"
	"example.com/keyspace.git/internal/gateway/room"
	"example.com/keyspace.git/internal/gateway/upstream"
)

// A request is one that the gateway has sorted. Its steps never wait: each is taken by whichever goroutine ended the one before.
type request struct {
	*handler
	apicall.Call
	peer                *front.Peer
	caller              identity.Caller
	method, path, query string
	accept              string
	user                string // as the operator sees it, once that is needed
	began               time.Time

	way      way
	ctx      context.Context // ends when the caller leaves
	write    direct.Request
	asksOnly bool            // an apiserver is to judge it, and the gateway to send its objects
	underCap bool            // no cap of the operator's holds it back
	writable bool            // directly, as far as its head tells
	body     []byte          // once it is held
	turn     *gate.Turn      // while it has a seat
	podSeat  *podstatus.Seat // in place of that, if it is for a pod whose workload floods
	read     *listgate.Read  // once it has passed the gate of wide reads
	pass     *gate.Pass      // while it is in a window
}

// A way is how a request has come: as frames, or through net/http. The last step of a request is reply or forward.
type way interface {
	// reply may not keep the answer's fields or body.
	reply(apicall.Answer)
	forward()
	// giveUp makes a status that has been forwarded fail, as if the apiserver's answer were lost.
	giveUp()
}

func (r *request) sort(h *handler, peer *front.Peer, method, path, query, authorization string) {
	r.handler, r.peer, r.method, r.path, r.query, r.began = h, peer, method, path, query, time.Now()
	r.Call = apicall.Of(method, path, query)
	r.identify(authorization)
}

func (r *request) identify(authorization string) {
	if r.caller = r.callers.Of(r.peer.User, authorization); r.caller.Known {
		r.peer.Known(r.caller)
	}
}

func (r *request) unauthorized() bool {
	return r.peer.Fault != nil && r.caller.ID == 0 || r.peer.User != nil && r.began.After(r.peer.User.Until)
}

func (r *request) abandoned() bool { return r.ctx.Err() != nil }

func (r *request) renews() bool { return r.Kind == apicall.Lease && r.method != http.MethodGet }

func (r *request) registers() bool { return r.method == http.MethodPost && r.path == "/api/v1/nodes" }

// consider takes what matters of the headers, and finds whether the request may be written directly.
func (r *request) consider(fields []h2.Field) {
	r.accept = h2.Value(fields, "accept")
	r.write, r.writable = r.direct.Takes(r.caller, r.method, auditlog.Origin{Received: r.began, IP: r.peer.IP, Behind: r.peer.Behind, Path: r.path, Query: r.query}, fields)
}

// gate returns where the request needs a seat for its next step, or nil. That of a request which arrives is in joinArrivals.
func (r *request) gate() *gate.Gate {
	switch {
	case r.Kind == apicall.Event && r.writable:
		return r.directEvents
	case r.Kind == apicall.Event:
		return r.events
	case r.Kind == apicall.Status && r.caller.Node:
		return r.statuses
	case r.renews() && r.caller.Known, r.Kind == apicall.Lease && r.caller.Node, r.path == "/readyz", r.arrives():
		return nil
	default:
		return r.others
	}
}

// tenant is the namespace whose turn a request takes. Strangers could make namespaces up, so they have one turn among them.
// So could any caller at the last gate. There the writes share a turn, since they may wait for webhooks, and each kind of read has its own.
func (r *request) tenant() string {
	switch {
	case !r.caller.Known:
		return ""
	case r.gate() != r.others:
		return r.Namespace
	case r.method == http.MethodGet:
		return r.Kind.String()
	default:
		return "write"
	}
}

// proceed serves a request that has its room, and whose body is held.
func (r *request) proceed() {
	if r.overCap() {
		r.refuse(shed, apicall.Shed())
		return
	}
	if r.getNeedsTurn() {
		r.proceedByCost()
		return
	}
	if r.ofPodStatus() {
		r.judgeStatus()
	} else {
		r.joinGate()
	}
}

func (r *request) joinGate() {
	if r.arrives() {
		r.joinArrivals()
	} else if g := r.gate(); g != nil {
		g.Join(r.tenant(), r.caller.Account(), r.seated)
	} else {
		r.send()
	}
}

// rejoin is for a request that the last gate has dropped.
func (r *request) rejoin() {
	if time.Since(r.began)+rejoinAfter+otherPolicy.Patience < longestDelay {
		time.AfterFunc(rejoinAfter, r.joinGate)
	} else {
		r.send()
	}
}

func (r *request) seated(turn *gate.Turn) {
	if turn == nil && !r.abandoned() && r.gate() == r.others {
		r.rejoin()
		return
	}
	if r.turn = turn; turn == nil || r.abandoned() {
		r.refuse(shed, apicall.Shed())
		turn.Leave(false)
		return
	}
	if r.Kind != apicall.Event {
		time.AfterFunc(longestSeat, func() { turn.Leave(true) })
	}
	r.send()
}

// send asks again whether a write is cleared, since the caller may have held its body back for minutes.
func (r *request) send() {
	switch {
	case !r.writable:
		r.forwardByCost()
	case r.direct.Clears(&r.write):
		r.direct.Write(r.ctx, r.write, r.body, r.written)
	default:
		r.written(direct.Declined, apicall.Answer{})
	}
}

func (r *request) written(outcome direct.Outcome, answer apicall.Answer) {
	defer r.turn.Leave(false)
	switch outcome {
	case direct.Answered:
		r.metrics.served(r.Kind, answered, time.Since(r.began))
		r.tally().Passed(0)
		r.callers.Answered(r.caller, answer.Status, r.renews())
		r.way.reply(answer)
	case direct.Shed:
		r.refuse(shed, answer)
	case direct.Lost:
		r.refuse(lost, answer)
	case direct.Unlogged:
		r.refuse(failed, answer)
	case direct.Declined:
		r.writable = false
		r.proceed()
	}
}

func (r *request) refuse(why outcome, answer apicall.Answer) {
	r.countRefusal(why)
	r.way.reply(answer)
}

// forwarded learns from the beginning of an apiserver's answer, and gives up the seat.
func (r *request) forwarded(status int, from *upstream.Server, sent time.Time) {
	// A refusal or a dry run is quick, and says nothing of how long the work takes.
	query, _ := url.ParseQuery(r.query) // the apiserver also skips the pairs that do not parse
	served, took := status < 300 && !query.Has("dryRun"), time.Since(sent)
	result := forwarded
	if r.Kind == apicall.Lease && (status == http.StatusTooManyRequests || status >= http.StatusInternalServerError) {
		result = failed
	}
	r.metrics.served(r.Kind, result, time.Since(r.began))
	r.tally().Passed(took)
	if !from.MayMistakeToken(status) {
		r.callers.Answered(r.caller, status, r.renews())
	}
	r.turn.Leave(served)
	r.podTurns.Answered(time.Now(), r.podSeat, served)
	r.pass.End(fromTheStore(status) && !query.Has("dryRun"))
	if r.renews() && served {
		r.renewed.Store(true)
	}
	if r.renews() && served && from.General {
		r.events.LeaseTook(took)
		r.statuses.LeaseTook(took)
		r.podTurns.LeaseTook(took)
		r.others.LeaseTook(took)
	}
	// While renewals need no apiserver, only each node's first Lease is forwarded, and that is no reason to keep nodes out.
	if r.renews() && served && from.General && !r.direct.Renews() {
		r.arrivals.LeaseTook(took)
	}
}

// mayBeRefusal reports whether an apiserver's answer may be the store's refusal of an Event. client-go would drop that Event, so the gateway gives a 429 in its place.
func (r *request) mayBeRefusal(status int) bool {
	return r.Kind == apicall.Event && status == http.StatusInternalServerError
}

var (
	errStoreRefused = errors.New("the store has refused the write")
	errNoRoom       = errors.New("the gateway has no room for the answer")
)

// unanswered gives up the seat, and words the failure. That has Retry-After, at which client-go repeats even a write, only if the request
// was not sent, or only reads: client-go also repeats a read when it loses its own connection.
func (r *request) unanswered(err error, reads bool) apicall.Answer {
	r.turn.Leave(false)
	r.podTurns.Answered(time.Now(), r.podSeat, false)
	r.pass.End(false)
	if errors.Is(err, errStoreRefused) {
		r.countRefusal(shed)
		return apicall.Shed()
	}
	if errors.Is(err, errNoRoom) {
		r.countRefusal(noRoom)
		return apicall.Shed()
	}
	if refusal, ok := errors.AsType[*apierrors.StatusError](err); ok {
		r.countRefusal(shed)
		return apicall.Failure(refusal)
	}
	sent := !errors.Is(err, upstream.ErrUnsent)
	failure := apierrors.NewTimeoutError("the gateway lost the apiserver's answer, so the request may have been applied", 0)
	if !sent {
		r.metrics.count(r.Kind, unsent)
		failure = apierrors.NewServiceUnavailable("the gateway has no apiserver for the request, and its log says why")
	} else if !r.abandoned() {
		r.metrics.count(r.Kind, lost)
	}
	switch {
	case r.Kind == apicall.Watch: // at any other status, an informer would come to list again
		return apicall.Failure(apierrors.NewTooManyRequests("the gateway has no apiserver for the watch, and its log says why", 0)).WithRetryAfter()
	case !sent && r.Kind == apicall.Event:
		return apicall.Failure(failure).WithRecordersRetryAfter()
	case !sent || reads:
		return apicall.Failure(failure).WithRetryAfter()
	default:
		return apicall.Failure(failure)
	}
}

// claim returns the room that a request needs from its arrival, given what it holds beside its answer. A list takes room for that once it is sent.
func (r *request) claim(bytes int64) room.Claim {
	claim := r.answerClaim(room.Request)
	claim.Bytes += bytes
	switch r.Kind {
	case apicall.List:
		claim.Use, claim.Bytes = room.WaitingList, bytes
	case apicall.Watch:
		claim.Use = room.Watch
	}
	return claim
}

// answerClaim returns the room for as much of its answer as an apiserver may send ahead of the caller.
func (r *request) answerClaim(use room.Use) room.Claim {
	return room.Claim{Account: r.caller.Account(), Use: use, Urgent: r.Kind == apicall.Lease && r.caller.Known, Bytes: int64(upstream.Window(r.Kind))}
}

// headBytes allows for headers being copied on the way.
func headBytes(uri string, fields []h2.Field) int64 {
	const fieldBytes = 64 // beside its text
	bytes := len(uri)
	for _, field := range fields {
		bytes += len(field.Name) + len(field.Value) + fieldBytes
	}
	return 2 * int64(bytes)
}
