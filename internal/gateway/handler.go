package gateway

import (
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/direct"
	"example.com/keyspace.git/internal/gateway/front"
	"example.com/keyspace.git/internal/gateway/gate"
	"example.com/keyspace.git/internal/gateway/identity"
	"example.com/keyspace.git/internal/gateway/room"
	"example.com/keyspace.git/internal/gateway/upstream"
)

// A node is arriving for arrivalTime after it has connected, and lists and watches all that it needs. Each of those
// has a seat for at most arrivalSeatTime, so that a resource whose shard is down does not hold up the others.
const (
	arrivalTime     = time.Minute
	arrivalSeatTime = 250 * time.Millisecond
)

var (
	eventPolicy   = gate.Policy{Level: admission.Bulk, Backlog: 1024, LeastSeats: 8, Allowance: 12 * time.Millisecond}
	arrivalPolicy = gate.Policy{Level: admission.Normal, LeastSeats: 8, Allowance: 50 * time.Millisecond, Patience: 20 * time.Second}
)

// A Request is one that the gateway has sorted.
type Request struct {
	*http.Request
	apicall.Call
	Caller identity.Caller
	body   []byte // once it is held
}

// A handler decides whether and when each request is served.
type handler struct {
	callers          *identity.Callers
	room             *room.Room
	direct           *direct.Writer // nil without --direct
	directEvents     *gate.Gate
	events, arrivals *gate.Gate
	watches          *watches
	forwarder        *forwarder
	metrics          *metrics
	leaving          atomic.Bool
}

func newHandler(apiservers *upstream.Set, room *room.Room, writer *direct.Writer, log *slog.Logger) *handler {
	h := &handler{
		callers: new(identity.Callers), room: room, direct: writer, directEvents: gate.New(directPolicy),
		events: gate.New(eventPolicy), arrivals: gate.New(arrivalPolicy), watches: newWatches(), metrics: newMetrics(),
	}
	h.forwarder = &forwarder{
		apiservers: apiservers, callers: h.callers, metrics: h.metrics, gates: []*gate.Gate{h.events, h.arrivals},
		log: slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
	return h
}

// screen refuses an Event that the gate has barred, before it costs a goroutine.
func (h *handler) screen(peer *front.Peer, method, uri, authorization string) (retryAfter string) {
	path, query, _ := strings.Cut(uri, "?")
	r := Request{Call: apicall.Of(method, path, query), Caller: h.callers.Of(peer.User, authorization)}
	if r.Kind != apicall.Event {
		return ""
	}
	g := h.events
	if _, taken := h.direct.Takes(peer.User, method, path, query); taken {
		g = h.directEvents
	}
	if !g.Bars(r.tenant(), r.Caller.Account()) {
		return ""
	}
	h.metrics.count(r.Kind, shed)
	return apicall.RetryAfter()
}

func (h *handler) ServeHTTP(w http.ResponseWriter, in *http.Request) {
	peer := front.PeerOf(in.Context())
	r := &Request{Request: in, Call: apicall.Of(in.Method, in.URL.Path, in.URL.RawQuery), Caller: h.callers.Of(peer.User, in.Header.Get("Authorization"))}
	began := time.Now()
	if peer.Fault != nil && r.Caller.ID == 0 || peer.User != nil && began.After(peer.User.Until) {
		h.metrics.count(r.Kind, rejected)
		apicall.Fail(w, apierrors.NewUnauthorized("Unauthorized"))
		return
	}
	if r.URL.Path == "/readyz" && h.failUnready(w) {
		return
	}
	claim := claimOf(r)
	if !h.room.Take(claim) {
		h.shed(w, r, noRoom)
		return
	}
	defer h.room.Give(claim)
	if failure := holdBody(w, r); failure != nil {
		h.metrics.count(r.Kind, rejected)
		apicall.Fail(w, failure)
		return
	}
	if (r.Kind == apicall.Event || r.Kind == apicall.Lease) && h.answer(w, r, began) {
		return
	}
	if r.Kind == apicall.Watch {
		defer h.watches.begin(r)()
	}
	var turn *gate.Turn
	if g := h.gateOf(r, peer); g != nil {
		if turn = g.Join(r.tenant(), r.Caller.Account()); turn != nil {
			defer turn.Leave(false)
		}
		if turn == nil || !turn.Wait(r.Context()) {
			h.shed(w, r, shed)
			return
		}
		if g == h.arrivals {
			time.AfterFunc(arrivalSeatTime, func() { turn.Leave(true) })
		}
	}
	h.forwarder.forward(w, r, turn, began)
}

func (h *handler) gateOf(r *Request, peer *front.Peer) *gate.Gate {
	switch {
	case r.Kind == apicall.Event:
		return h.events
	case (r.Kind == apicall.List || r.Kind == apicall.Watch) && peer.User != nil && peer.User.Node && time.Since(peer.Since) < arrivalTime:
		return h.arrivals
	default:
		return nil
	}
}

// tenant is the namespace whose turn a request takes. Strangers could make namespaces up, so they have one turn among them.
func (r *Request) tenant() string {
	if r.Caller.Known {
		return r.Namespace
	}
	return ""
}

func (h *handler) shed(w http.ResponseWriter, r *Request, why outcome) {
	h.metrics.count(r.Kind, why)
	apicall.Shed(w)
}

// failUnready answers a readiness check, if it fails.
func (h *handler) failUnready(w http.ResponseWriter) (failed bool) {
	switch {
	case h.leaving.Load():
		http.Error(w, "the gateway is shutting down", http.StatusServiceUnavailable)
	case !h.forwarder.apiservers.Ready():
		http.Error(w, "no apiserver is ready for the gateway, whose log says why", http.StatusServiceUnavailable)
	default:
		return false
	}
	return true
}
