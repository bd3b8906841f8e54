package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// stuckTicks is how long a leader may commit nothing. Even an idle one proposes far more often.
const stuckTicks = 40

// A headway records when a leader last made progress.
type headway struct {
	held uint64 // the index that a quorum of logs had reached
	at   int
}

// resignIfStuck resigns if nothing has committed for stuckTicks, whatever the cause. The next leader, even if it
// is this replica again, starts afresh with every follower. It does not resign over a delay that any leader
// would have, such as a majority of slow disks.
func (n *Node) resignIfStuck() {
	match, rebuilding := map[uint64]uint64{}, map[uint64]bool{}
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		match[id], rebuilding[id] = p.Match, p.State == tracker.StateSnapshot
	})
	held := reachedBy(n.members.quorum(), n.members.voters, func(id uint64) uint64 { return match[id] })
	writable := 0
	for _, id := range n.members.voters {
		if p := n.peers[id]; id == n.id && n.health.disk.age(n.now) < stallTicks ||
			id != n.id && n.now-p.heardAt < n.timeout && p.diskTicks < stallTicks && !rebuilding[id] {
			writable++
		}
	}
	applying := n.commit == n.last.Index && len(n.health.apply) > 0 // slow applying is left to the handover policy
	switch h := &n.health.headway; {
	case held != h.held || writable < n.members.quorum() || applying || len(n.members.voters) == 1:
		*h = headway{held, n.now}
	case n.now-h.at >= stuckTicks+2*n.extraTimeout():
		n.resign("it has committed nothing")
		n.election.abstainUntil = n.now + 3*n.timeout // its log is the longest, so it would otherwise win again
	}
}
