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
func (e *election) resignIfStuck() {
	match, rebuilding := map[uint64]uint64{}, map[uint64]bool{}
	e.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		match[id], rebuilding[id] = p.Match, p.State == tracker.StateSnapshot
	})
	held := reachedBy(e.members.quorum(), e.members.voters, func(id uint64) uint64 { return match[id] })
	writable := 0
	for _, id := range e.members.voters {
		if p := e.peers[id]; id == e.id && e.health.disk.age(e.now) < stallTicks ||
			id != e.id && e.now-p.heardAt < e.timeout && p.diskTicks < stallTicks && !rebuilding[id] {
			writable++
		}
	}
	applying := e.commit == e.last.Index && len(e.health.apply) > 0 // slow applying is left to the handover policy
	switch h := &e.headway; {
	case held != h.held || writable < e.members.quorum() || applying || len(e.members.voters) == 1:
		*h = headway{held, e.now}
	case e.now-h.at >= stuckTicks+2*e.extraTimeout():
		e.resign("it has committed nothing")
		e.abstainUntil = e.now + 3*e.timeout // its log is the longest, so it would otherwise win again
	}
}
