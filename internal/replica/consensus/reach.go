package consensus

import (
	"math/bits"
	"slices"

	"example.com/keyspace.git/internal/cluster/roster"
)

// Routers repeat well within this time that they cannot reach a replica.
const unreachedTicks = 12

// A Set holds replicas, each as its roster.Bit.
type Set uint64

// Has reports whether a replica is in the set.
func (s Set) Has(id uint64) bool { return uint64(s)&roster.Bit(id) != 0 }

// A reach knows which replicas some router cannot reach.
type reach struct {
	*view
	node actor

	unreachedUntil [64]int // by bit: what this replica's own routers have said
}

// Unreached tells the Node that a router which reaches it cannot reach some other replicas.
func (n *Node) Unreached(replicas Set) { n.reach.noteUnreached(replicas) }

func (r *reach) noteUnreached(replicas Set) {
	replicas = r.members.withSuccessors(replicas)
	for _, id := range r.members.others {
		if replicas.Has(id) {
			r.unreachedUntil[bits.TrailingZeros64(roster.Bit(id))] = r.now + unreachedTicks
		}
	}
	if r.leader != 0 && r.leader != r.id && replicas.Has(r.leader) && !r.retired {
		r.node.send(r.leader, Message{})
	}
}

// Stranded tells the Node that it could serve no write if it led. For a moment it then counts as one that routers cannot reach.
func (n *Node) Stranded() { n.reach.noteStranded() }

func (r *reach) noteStranded() {
	r.unreachedUntil[bits.TrailingZeros64(roster.Bit(r.id))] = r.now + unreachedTicks
}

// unreached returns what this replica's own routers have lately said, and itself if it is stranded.
func (r *reach) unreached() (replicas Set) {
	for id, until := range &r.unreachedUntil {
		if r.now < until {
			replicas |= 1 << id
		}
	}
	return replicas
}

// isUnreached reports whether this leader has heard of a router that cannot reach a replica.
func (r *reach) isUnreached(id uint64) bool {
	return r.unreached().Has(id) || slices.ContainsFunc(r.members.others, func(teller uint64) bool {
		return r.isFit(teller) && r.peers[teller].unreached.Has(id)
	})
}
