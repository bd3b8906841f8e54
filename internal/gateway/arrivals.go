package gateway

import (
	"hash/maphash"
	"net/url"
	"strings"
	"time"

	"example.com/keyspace.git/internal/gateway/apicall"
)

// A node is arriving for this long after it has connected, and lists and watches all that it needs.
const arrivalTime = time.Minute

// The ranks at the gate for arrivals, by what a node loses while the request waits.
const (
	ownRank        = iota // its registration, its Node and its pods, without which it does nothing
	sharedRank            // Services, EndpointSlices and whatever else its programs follow
	newMountRank          // a ConfigMap or Secret that a pod needs in order to start
	knownMountRank        // one of which it has a version already. A kubelet puts changes into volumes only about once a minute
)

// Once watches fill this much of their room, no more of the last rank may wait. So those never keep out the others, or make the gateway look full.
const fullForKnownMounts = 0.75

var namespaceSeed = maphash.MakeSeed()

// arrives reports whether a request needs a seat at the gate for arrivals.
// A node's mounts always do: if those of older connections went by, they would slow the apiservers, and the gate would hold back only the new nodes for that.
func (r *request) arrives() bool {
	switch {
	case !r.caller.Known, r.caller.User != nil && !r.caller.Node: // a node's token may have yet to renew
		return false
	case r.Kind != apicall.List && r.Kind != apicall.Watch:
		return r.registers()
	default:
		return time.Since(r.peer.Since) < arrivalTime || r.caller.Node && r.ofMounts()
	}
}

func (r *request) ofMounts() bool { return r.Resource == "configmaps" || r.Resource == "secrets" }

// arrivalRank also returns whose turn the request takes within its rank. Mounts go by namespace, so that one rollout holds up no other.
func (r *request) arrivalRank() (rank int, flow uint64) {
	query, _ := url.ParseQuery(r.query) // the apiserver also skips the pairs that do not parse
	selector, version := query.Get("fieldSelector"), query.Get("resourceVersion")
	byName := strings.HasPrefix(selector, "metadata.name=")
	switch {
	case r.registers(), r.OfNodes && byName, r.OfPods && strings.HasPrefix(selector, "spec.nodeName="):
		return ownRank, r.caller.Flow()
	case !r.ofMounts() || !byName || !r.caller.Node:
		return sharedRank, r.caller.Flow()
	case version == "" || version == "0":
		return newMountRank, maphash.String(namespaceSeed, r.Namespace)
	default:
		return knownMountRank, maphash.String(namespaceSeed, r.Namespace)
	}
}

func (r *request) joinArrivals() {
	rank, flow := r.arrivalRank()
	switch {
	case rank != knownMountRank:
		r.arrivals.Join(rank, flow, r.seated)
	case r.room.FullOfWatches() > fullForKnownMounts && r.arrivals.Stats().Waiting > mostWaitingArrivals:
		r.refuse(shed, apicall.Shed())
	default:
		r.joinAsKnownMount(flow)
	}
}
