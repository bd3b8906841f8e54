package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
)

// One policy decides when a leader that has a quorum should pass leadership on, and to whom.
// In order of urgency:
//
//   - It is sick and has stalled, or routers cannot reach it: at once. If it is stranded, any replica that is not will do.
//   - It is sick, far from its peers, on a slow machine, or in a critical shard's way: after the cooldown.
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
)

type policy struct {
	*view
	node     actor
	examiner *examiner
	reach    *reach

	Placement
	followed             bool // it has followed another leader since it started
	doublings, doubledAt int
	handoverTo           uint64
	handoverAt           int
	retryAt              int // a handover holds writes, so one that failed is not repeated for routers before this
}

// A Placement says where leadership would be better than on this replica, were all replicas well.
type Placement struct {
	Better   []uint64 // best first
	InTheWay bool     // this replica slows a critical shard by leading
}

// startPolicy forgets what was seen under another leader.
func (p *policy) startPolicy() {
	p.handoverTo, p.followed = 0, p.followed || (p.leader != 0 && p.leader != p.id)
	p.examiner.startCharts()
}

func (p *policy) tickPolicy() {
	p.examiner.examine()
	if p.handoverTo != 0 {
		if p.now-p.handoverAt >= p.timeout {
			p.log.Warn("the handover did not complete", "to", p.name(p.handoverTo))
			p.raft.TransferLeader(p.id) // calls it off
			p.examiner.handoverFailed(p.handoverTo)
			p.handoverTo, p.retryAt = 0, p.now+cooldownTicks
		}
		return
	}
	if p.now-p.doubledAt > calmCooldowns*p.cooldown() {
		p.doublings = 0
	}
	switch illness := p.examiner.chartOf(p.id).illness; {
	case illness != "" && p.examiner.stalled():
		p.handOver(0, string(illness))
	case p.reach.isUnreached(p.id) && p.now >= p.retryAt && p.now-p.electedAt > p.ticksBeforeComplaints():
		if to := p.bestOf(p.members.voters, func(id uint64) bool { return !p.reach.isUnreached(id) && p.examiner.chartOf(id).illness == "" }); to != 0 {
			p.handOver(to, "routers cannot reach it, or it cannot reach its ordering group")
		} else if p.reach.unreached().Has(p.id) {
			if to := p.bestOf(p.members.voters, func(id uint64) bool { return !p.peers[id].unreached.Has(id) }); to != 0 {
				p.handOver(to, "it can serve nobody")
			}
		}
	case illness != "":
		p.handOverAfter(p.cooldown(), slices.Concat(p.Better, p.members.voters), string(illness))
	case p.examiner.isFar(p.id):
		p.handOverAfter(p.cooldown(), p.examiner.near(p.Better, p.members.voters), "it is far from its peers")
	case len(p.examiner.onQuickerMachines()) > 0:
		p.handOverAfter(p.cooldown(), p.examiner.onQuickerMachines(), "its machine is much slower than that one")
	case p.InTheWay:
		p.handOverAfter(p.cooldown(), p.examiner.near(p.Better), "to leave this machine to a critical shard")
	case !p.followed:
		p.handOverAfter(p.cooldown(), p.examiner.near(p.Better), "to start with leaders spread over machines")
	default:
		p.handOverAfter(spreadFactor*p.cooldown(), p.examiner.near(p.Better), "to spread leaders over machines")
	}
}

// ticksBeforeComplaints returns for how long a new leader ignores that routers cannot reach it. Earlier news may be from before it started.
func (p *policy) ticksBeforeComplaints() int {
	return (unreachedTicks + 2*heartbeatTicks) << p.examiner.circling.doublings(p.now)
}

func (p *policy) cooldown() int { return cooldownTicks << p.doublings }

// handOverAfter hands over to the first of the candidates that has been well for so long.
func (p *policy) handOverAfter(ticks int, candidates []uint64, why string) {
	for _, id := range candidates {
		if p.couldSucceed(id) && !p.examiner.hasLessCPU(id) && p.examiner.chartOf(id).score == 0 && p.now-p.examiner.chartOf(id).wellAt >= ticks && p.handOver(id, why) {
			p.doublings, p.doubledAt = min(p.doublings+1, maxDoublings), p.now
			return
		}
	}
}

// Handover starts passing leadership to a replica, or to the best one if to is 0.
// It reports whether a handover is under way. One that does not complete is called off.
func (n *Node) Handover(to uint64, why string) bool { return n.policy.handOver(to, why) }

func (p *policy) handOver(to uint64, why string) bool {
	if p.handoverTo != 0 {
		return true
	}
	if to == 0 {
		to = p.examiner.successor()
	}
	if p.role != raft.StateLeader || !p.couldSucceed(to) {
		return false
	}
	p.log.Info("handing over leadership", "to", p.name(to), "term", p.term, "why", why)
	p.handoverTo, p.handoverAt = to, p.now
	p.raft.TransferLeader(to)
	p.node.flush()
	return true
}
