package upstream

import (
	"sync"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/identity"
)

// podSources knows which apiserver serves each node's watch of its pods. It is safe for concurrent use.
//
// A node may read only what its pods use, and each apiserver learns of a new pod in its own time. A kubelet with no gateway asks the apiserver
// that has told it of the pod. Behind a gateway it may reach one that is later, whose 403 would hold the pod up for a second or more.
type podSources struct{ byNode sync.Map } // of *podSource

type podSource struct{ server *Server }

// add returns what undoes it.
func (p *podSources) add(node uint64, server *Server) (remove func()) {
	source := &podSource{server}
	p.byNode.Store(node, source)
	return func() { p.byNode.CompareAndDelete(node, source) }
}

// betterInformed returns the apiserver that should be asked once more after another's 403, or nil if that stands.
func (p *podSources) betterInformed(kind apicall.Kind, caller identity.Caller, refuser *Server) *Server {
	found, ok := p.byNode.Load(caller.ID)
	if !ok || kind == apicall.Lease || kind == apicall.Event { // to which no pod gives a right
		return nil
	}
	server := found.(*podSource).server
	if server == refuser || !server.Ready() {
		return nil
	}
	return server
}
