package upstream

import (
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/identity"
)

const (
	// A node's refusal stands once so many apiservers have given it. True ones are common, as for each pod that is gone.
	mostRefusals = 3
	// What is known of a node outlasts its watch of pods by this long, and so passes to its next.
	sourcesLast = time.Minute
)

// podSources knows which apiservers have shown that they know of each node's pods. It is safe for concurrent use.
//
// A node may use only what its pods use, and each apiserver learns of a new pod in its own time. A kubelet with no gateway keeps to one, which
// has told it of the pod, and forgets nothing between two calls. Behind a gateway it may reach one that is later. So a refusal
// is put to those where the node's earlier calls went. See journal/bugs/a-pod-that-exists-is-not-found.md.
type podSources struct{ byNode sync.Map } // of *nodeSources

type nodeSources struct {
	watch *Server // which serves its pods
	// granted is who has last granted a request with each need. A kubelet sends its pods' statuses and deletions one at a time, each after a GET.
	granted [apicall.Needs]atomic.Pointer[Server]
}

// add takes a node's new watch of its pods, and returns what to call when that ends.
func (p *podSources) add(node uint64, server *Server) (ended func()) {
	sources := &nodeSources{watch: server}
	if old := p.of(node); old != nil {
		for need := range old.granted {
			sources.granted[need].Store(old.granted[need].Load())
		}
	}
	p.byNode.Store(node, sources)
	return func() { time.AfterFunc(sourcesLast, func() { p.byNode.CompareAndDelete(node, sources) }) }
}

// of returns nil if the node has no watch of its pods here.
func (p *podSources) of(node uint64) *nodeSources {
	found, _ := p.byNode.Load(node)
	sources, _ := found.(*nodeSources)
	return sources
}

// An inquiry is one request's way from apiserver to apiserver.
type inquiry struct {
	method, uri string
	kind        apicall.Kind
	caller      identity.Caller
	asked       []*Server // which have refused, or were to be asked after a refusal
}

// secondOpinion learns from an apiserver's answer. It returns the apiserver to ask next if that proves as well informed, or nil if the answer stands.
func (s *Set) secondOpinion(q *inquiry, from *Server, status int) *Server {
	if !q.caller.Node || q.kind == apicall.Lease || q.kind == apicall.Event { // to which no pod gives a right
		return nil
	}
	need, sources := apicall.NeedOf(q.uri), s.podSources.of(q.caller.ID)
	if need == apicall.NoPod {
		return nil
	}
	if status < http.StatusMultipleChoices && sources != nil {
		sources.granted[need].Store(from)
	}
	refused := status == http.StatusForbidden && apicall.Repeatable(q.method, q.uri) || status == http.StatusNotFound && apicall.MayMissPod(q.method, q.uri)
	if !refused {
		return nil
	}
	if !slices.Contains(q.asked, from) {
		q.asked = append(q.asked, from)
	}
	if len(q.asked) >= mostRefusals {
		return nil
	}
	var candidates []*Server
	if sources != nil {
		candidates = append(candidates, sources.granted[need].Load(), sources.watch)
	}
	if len(q.asked) == 1 { // since an authorizer can be seconds behind its own apiserver's watch of pods
		candidates = append(candidates, s.choose(q.kind, q.caller, q.asked))
	}
	for _, server := range candidates {
		if server != nil && server.Ready() && !server.late.Load() && !slices.Contains(q.asked, server) {
			q.asked = append(q.asked, server)
			return server
		}
	}
	return nil
}
