package consensus

import (
	"math/bits"
	"slices"

	"go.etcd.io/raft/v3"

	"example.com/keyspace.git/internal/cluster/roster"
)

// One policy decides when a leader that has a quorum should pass leadership on, and to whom.
// In order of urgency:
//
//   - It is sick and has stalled, or routers cannot reach it: at once. If it is stranded, any replica that is not will do.
//   - It is sick, or in a critical shard's way: after the cooldown.
//   - Another replica is better placed: after spreadFactor cooldowns, or after one if the shard has only just started.
//
// The cooldown is how long the successor must have been healthy under this leader, so leadership does not
// return to a machine while it is sick. The load itself may be what makes each leader look sick. So that
// leadership does not then go round and round, each handover that waited for the cooldown doubles it for a while.
const (
	cooldownTicks = 40
	spreadFactor  = 30
	maxDoublings  = 7
	calmCooldowns = 2 * spreadFactor // with no handover, after which the doublings are forgotten

	stallTicks = 10 // a leader that applies nothing for this long has stalled

	// Routers repeat well within this time that they cannot reach a replica.
	unreachedTicks = 12
)

type policy struct {
	Placement
	chart          chart // of this replica
	answeringTicks int   // how long large replies have lately held up its state

	followed             bool // it has followed another leader since it started
	doublings, doubledAt int
	handoverTo           uint64
	handoverAt           int
	retryAt              int // a handover holds writes, so one that failed is not repeated for routers before this

	unreachedUntil [64]int // by bit: what this replica's own routers have said
}

// A Placement says where leadership would be better than on this replica, were all replicas well.
type Placement struct {
	Better   []uint64 // best first
	InTheWay bool     // this replica slows a critical shard by leading
}

// startPolicy forgets what was seen under another leader.
func (n *Node) startPolicy() {
	n.policy.handoverTo, n.policy.chart = 0, chart{wellAt: n.now}
	n.policy.followed = n.policy.followed || (n.leader != 0 && n.leader != n.id)
	for _, p := range n.peers {
		p.chart = chart{wellAt: n.now, markedAt: n.now}
	}
}

func (n *Node) tickPolicy() {
	n.examine()
	p := &n.policy
	if p.handoverTo != 0 {
		if n.now-p.handoverAt >= n.timeout {
			n.log.Warn("the handover did not complete", "to", n.name(p.handoverTo))
			n.raft.TransferLeader(n.id) // calls it off
			n.peers[p.handoverTo].chart.wellAt, p.handoverTo = n.now, 0
			p.chart.score, p.chart.illness = 0, ""
			p.retryAt = n.now + cooldownTicks
		}
		return
	}
	if n.now-p.doubledAt > calmCooldowns*n.cooldown() {
		p.doublings = 0
	}
	switch illness := p.chart.illness; {
	case illness != "" && n.stalled():
		n.Handover(0, string(illness))
	case n.isUnreached(n.id) && n.now >= p.retryAt && n.now-n.election.electedAt > unreachedTicks+2*heartbeatTicks: // earlier news may be from before it started
		if to := n.bestOf(n.members.voters, func(id uint64) bool { return !n.isUnreached(id) && n.peers[id].chart.illness == "" }); to != 0 {
			n.Handover(to, "routers cannot reach it, or it cannot reach its ordering group")
		} else if n.unreached().Has(n.id) {
			if to := n.bestOf(n.members.voters, func(id uint64) bool { return !n.peers[id].unreached.Has(id) }); to != 0 {
				n.Handover(to, "it can serve nobody")
			}
		}
	case illness != "":
		n.handOverAfter(n.cooldown(), slices.Concat(p.Better, n.members.voters), string(illness))
	case p.InTheWay:
		n.handOverAfter(n.cooldown(), p.Better, "to leave this machine to a critical shard")
	case !p.followed:
		n.handOverAfter(n.cooldown(), p.Better, "to start with leaders spread over machines")
	default:
		n.handOverAfter(spreadFactor*n.cooldown(), p.Better, "to spread leaders over machines")
	}
}

func (n *Node) cooldown() int { return cooldownTicks << n.policy.doublings }

// stalled reports whether clients are waiting for this leader, or will be once its unsynced entries fill their room.
func (n *Node) stalled() bool {
	return n.excessWait(n.id) > 0 && (!n.Serving() || n.now-n.health.appliedAt >= stallTicks || n.health.disk.age(n.now) >= 2*stallTicks)
}

// handOverAfter hands over to the first of the candidates that has been well for so long.
func (n *Node) handOverAfter(ticks int, candidates []uint64, why string) {
	for _, id := range candidates {
		if n.couldSucceed(id) && n.peers[id].chart.score == 0 && n.now-n.peers[id].chart.wellAt >= ticks && n.Handover(id, why) {
			n.policy.doublings, n.policy.doubledAt = min(n.policy.doublings+1, maxDoublings), n.now
			return
		}
	}
}

// successor returns the follower that could best lead, or 0. It is a sick one only if all are, and a stranded one only if this replica is too.
func (n *Node) successor() uint64 {
	if id := n.bestOf(n.members.voters, func(id uint64) bool { return n.peers[id].chart.wellAt < n.now }); id != 0 {
		return id
	}
	return n.bestOf(n.members.voters, func(id uint64) bool { return !n.peers[id].unreached.Has(id) || n.unreached().Has(n.id) })
}

// bestOf returns the replica that has applied most, of those that could succeed and are wanted, or 0.
func (n *Node) bestOf(ids []uint64, wanted func(id uint64) bool) (best uint64) {
	for _, id := range ids {
		if n.couldSucceed(id) && wanted(id) && (best == 0 || n.peers[id].applied > n.peers[best].applied) {
			best = id
		}
	}
	return best
}

// isFit reports whether a peer is proven and is answering.
func (n *Node) isFit(id uint64) bool {
	p := n.peers[id]
	return p != nil && p.proven && n.now-p.heardAt <= 2*heartbeatTicks
}

func (n *Node) couldSucceed(id uint64) bool { return n.isFit(id) && n.members.votes(id) }

// Handover starts passing leadership to a replica, or to the best one if to is 0.
// It reports whether a handover is under way. One that does not complete is called off.
func (n *Node) Handover(to uint64, why string) bool {
	if n.policy.handoverTo != 0 {
		return true
	}
	if to == 0 {
		to = n.successor()
	}
	if n.role != raft.StateLeader || !n.couldSucceed(to) {
		return false
	}
	n.log.Info("handing over leadership", "to", n.name(to), "term", n.term, "why", why)
	n.policy.handoverTo, n.policy.handoverAt = to, n.now
	n.raft.TransferLeader(to)
	n.flush()
	return true
}

// A Set holds replicas, each as its roster.Bit.
type Set uint64

// Has reports whether a replica is in the set.
func (s Set) Has(id uint64) bool { return uint64(s)&roster.Bit(id) != 0 }

// Unreached tells the Node that a router which reaches it cannot reach some other replicas.
func (n *Node) Unreached(replicas Set) {
	replicas = n.members.withSuccessors(replicas)
	for _, id := range n.members.others {
		if replicas.Has(id) {
			n.policy.unreachedUntil[bits.TrailingZeros64(roster.Bit(id))] = n.now + unreachedTicks
		}
	}
	if n.leader != 0 && n.leader != n.id && replicas.Has(n.leader) && !n.retired {
		n.send(n.leader, Message{})
	}
}

// Stranded tells the Node that it could serve no write if it led. For a moment it then counts as one that routers cannot reach.
func (n *Node) Stranded() {
	n.policy.unreachedUntil[bits.TrailingZeros64(roster.Bit(n.id))] = n.now + unreachedTicks
}

// unreached returns what this replica's own routers have lately said, and itself if it is stranded.
func (n *Node) unreached() (replicas Set) {
	for id, until := range &n.policy.unreachedUntil {
		if n.now < until {
			replicas |= 1 << id
		}
	}
	return replicas
}

// isUnreached reports whether this leader has heard of a router that cannot reach a replica.
func (n *Node) isUnreached(id uint64) bool {
	return n.unreached().Has(id) || slices.ContainsFunc(n.members.others, func(teller uint64) bool {
		return n.isFit(teller) && n.peers[teller].unreached.Has(id)
	})
}
