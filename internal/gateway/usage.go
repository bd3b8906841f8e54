package gateway

import (
	"net/http"
	"slices"
	"time"

	"k8s.io/apiserver/pkg/authentication/user"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/front"
	"example.com/keyspace.git/internal/gateway/usage"
)

// ownUser is the user for whom `keyspace certs gateway` makes the gateway's kubeconfig.
const ownUser = "keyspace-gateway"

// mostResourceBytes is the longest name that a resource can have.
const mostResourceBytes = 63

// serveOperator judges a caller by its certificate alone, since it must work while no apiserver does. It takes no room and waits at no gate.
func (h *handler) serveOperator(w http.ResponseWriter, in *http.Request) {
	who := front.PeerOf(in.Context()).User
	if who == nil || time.Now().After(who.Until) || who.GetName() != ownUser && !slices.Contains(who.GetGroups(), user.SystemPrivilegedGroup) {
		w.WriteHeader(http.StatusForbidden) // with no body, which would wait for the caller to take it
		return
	}
	usage.Serve(w, in, h.usage, &h.caps, h.log.With("by", who.GetName()))
}

// usageKey returns what the request is counted and capped as.
func (r *request) usageKey() usage.Key {
	if r.user == "" {
		r.user = r.caller.FlowName()
	}
	key := usage.Key{User: r.user, Resource: r.Resource[:min(len(r.Resource), mostResourceBytes)]}
	switch {
	case r.Kind == apicall.List, r.Kind == apicall.Watch:
		key.Verb = r.Kind.String()
	case r.method == http.MethodPost:
		key.Verb = "create"
	case r.method == http.MethodPut:
		key.Verb = "update"
	case r.method == http.MethodPatch:
		key.Verb = "patch"
	case r.method == http.MethodDelete:
		key.Verb = "delete"
	default:
		key.Verb = "get"
	}
	return key
}

func (r *request) tally() *usage.Tally { return r.usage.Tally(r.usageKey()) }

func (r *request) countRefusal(why outcome) {
	r.metrics.count(r.Kind, why)
	r.tally().Refused()
}

// overCap counts a request once against the operator's caps. No cap holds back a node's Lease, or a load balancer's check.
func (r *request) overCap() bool {
	exempt := r.underCap || r.Kind == apicall.Lease && r.caller.Node || asksForHealth(r.path)
	r.underCap = exempt || r.caps.Allow(r.usageKey())
	return !r.underCap
}
