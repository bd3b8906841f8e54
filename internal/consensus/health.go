package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"keyspace/internal/wal"
)

const (
	// A replica is unhealthy once it has applied nothing for this long, or has a job this old.
	// An idle leader proposes probes far more often.
	unhealthyTicks = 80

	// A leader hands over when a follower is ahead and it has applied nothing for stallTicks,
	// or when it has taken over a heartbeat to catch up with one for slowTicks on end.
	stallTicks = 10
	slowTicks  = 60

	// Slowness may be the load's doing, and so go wherever leadership goes. Each handover
	// within calmTicks of the last doubles slowTicks, up to maxDoublings times.
	calmTicks    = 2400
	maxDoublings = 3
)

type health struct {
	disk, apply backlog
	appliedAt   int
	readableAt  uint64 // the state is too old to read until it has applied this index

	headway                headway
	answering              bool
	stall                  stall
	doublings, lastStallAt int
	handoverTo             uint64
	handoverAt             int
}

// A stall tracks how a leader keeps up with its followers.
//
// Measuring against them, not against a deadline, is what keeps leadership from
// flapping: overload, or a stall that all share, leaves no follower ahead.
type stall struct {
	index     uint64 // a follower had applied this at tick since, and we had not; 0 if none had
	since     int
	slowTicks int
	// sharedTicks is how old our oldest job was when no follower was last ahead. What
	// took them all that long may well end that much later here.
	sharedTicks int
}

// A backlog holds the tick at which each unfinished job was given out, oldest first.
type backlog []int

func (b *backlog) push(now int) { *b = append(*b, now) }
func (b *backlog) pop()         { *b = (*b)[1:] }

func (b *backlog) age(now int) int {
	if len(*b) == 0 {
		return 0
	}
	return now - (*b)[0]
}

func (n *Node) backlogTicks() int { return max(n.health.disk.age(n.now), n.health.apply.age(n.now)) }

func (n *Node) watchOwnProgress() {
	h := &n.health
	if h.handoverTo != 0 {
		if n.now-h.handoverAt >= n.patience {
			n.log.Warn("the handover did not complete", "to", n.name(h.handoverTo))
			n.raft.TransferLeader(n.id) // calls it off
			h.handoverTo, h.stall = 0, stall{}
		}
		return
	}
	if n.applied.Index >= h.stall.index {
		if n.now-h.stall.since <= heartbeatTicks {
			h.stall.slowTicks = max(0, h.stall.slowTicks-stallTicks)
		}
		h.stall.index, h.stall.since = 0, n.now
		if id := n.successor(); id != 0 && n.peers[id].applied > n.applied.Index {
			h.stall.index = n.peers[id].applied
		} else {
			h.stall.sharedTicks = min(n.backlogTicks(), mostPatienceTicks)
		}
		return
	}
	if h.answering {
		h.stall.since = n.now
		return
	}
	if n.now-h.stall.since <= h.stall.sharedTicks+n.extraPatience() {
		return
	}
	if n.now-h.lastStallAt > calmTicks {
		h.doublings = 0
	}
	h.stall.slowTicks++
	progressAt := h.stall.since
	if n.Serving() { // until then its progress serves nobody, as when it replays its log
		progressAt = max(progressAt, h.appliedAt)
	}
	if n.now-progressAt >= stallTicks || h.stall.slowTicks >= slowTicks<<h.doublings {
		why := "applying has fallen behind a follower's"
		if h.disk.age(n.now) > h.apply.age(n.now) {
			why = "syncing the log has fallen behind a follower's"
		}
		if n.Handover(0, why) {
			h.doublings, h.lastStallAt = min(h.doublings+1, maxDoublings), n.now
		}
	}
}

// SetAnswering tells a leader whether its state is at work on large replies. Followers
// are spared that work and so get ahead, but whichever of them led would get it all again.
func (n *Node) SetAnswering(answering bool) { n.health.answering = answering }

// successor returns the proven, responsive follower that has applied most, or 0.
func (n *Node) successor() uint64 {
	var best uint64
	for _, id := range n.voters {
		if n.couldSucceed(id) && (best == 0 || n.peers[id].applied > n.peers[best].applied) {
			best = id
		}
	}
	return best
}

func (n *Node) couldSucceed(id uint64) bool { return n.isFit(id) && slices.Contains(n.voters, id) }

// Handover starts passing leadership to a replica, or to the best one if to is 0.
// It reports whether a handover is under way. One that does not complete is called off.
func (n *Node) Handover(to uint64, why string) bool {
	if n.health.handoverTo != 0 {
		return true
	}
	if to == 0 {
		to = n.successor()
	}
	if n.role != raft.StateLeader || !n.couldSucceed(to) {
		return false
	}
	n.log.Info("handing over leadership", "to", n.name(to), "term", n.term, "why", why)
	n.health.handoverTo, n.health.handoverAt = to, n.now
	n.raft.TransferLeader(to)
	n.flush()
	return true
}

// Status is a Node's account of itself.
type Status struct {
	wal.History
	Term, Leader  uint64
	Last, Applied Position
	Serving       bool
	Leaderless    bool // for longer than an election takes
	Proven        bool
	Readable      bool   // proven, and the state is no older than it was before the restart
	Healthy       bool   // readable, and applying new entries
	ApplyTicks    int    // the age of the oldest unapplied job
	PatienceTicks int    // the silence after which it takes its leader or quorum to be gone
	Waiting       string // what keeps it from being proven
}

// Status returns the Node's state.
func (n *Node) Status() Status {
	s := Status{
		History: n.History, Term: n.term, Leader: n.leader, Last: n.last, Applied: n.applied,
		Serving: n.Serving(), Proven: n.recovery.stage == proven && !n.retired,
		ApplyTicks: n.health.apply.age(n.now), PatienceTicks: n.patience, Waiting: n.recovery.waiting,
	}
	s.Leaderless = n.leader == 0 && n.now-n.election.heardLeaderAt > 3*n.patience
	s.Readable = s.Proven && n.applied.Index >= n.health.readableAt
	s.Healthy = s.Readable && n.leader != 0 && n.applied.Term == n.term &&
		n.now-n.health.appliedAt < unhealthyTicks && n.backlogTicks() < unhealthyTicks
	return s
}

// NeededFrom returns the first index that a responsive follower still needs from
// this leader's log, so that it is kept. On any other replica it is past the log's end.
func (n *Node) NeededFrom() uint64 {
	from := n.last.Index + 1
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if n.role == raft.StateLeader && id != n.id && n.now-n.peers[id].heardAt < unhealthyTicks {
			from = min(from, max(p.Match, p.PendingSnapshot, n.peers[id].applied)+1)
		}
	})
	return from
}

// Unsent returns the committed entries [lo, hi) that this leader has yet to send
// a follower, if that is far behind. Otherwise both are 0.
func (n *Node) Unsent(follower uint64) (lo, hi uint64) {
	const nearEntries = 64
	if n.role != raft.StateLeader || n.AppliedBy(follower)+nearEntries >= n.applied.Index {
		return 0, 0
	}
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == follower && p.Next <= n.applied.Index {
			lo, hi = p.Next, n.applied.Index+1
		}
	})
	return lo, hi
}

// AppliedBy returns the index that a peer last said it had applied.
func (n *Node) AppliedBy(id uint64) uint64 {
	if p := n.peers[id]; p != nil {
		return p.applied
	}
	return 0
}

// AppliedWithoutLeader returns the index that a quorum has applied, not counting
// this replica. If there is no quorum without it, that is its own.
func (n *Node) AppliedWithoutLeader() uint64 {
	followers := slices.DeleteFunc(slices.Clone(n.voters), func(id uint64) bool { return id == n.id })
	if len(followers) < n.quorum() {
		return n.applied.Index
	}
	return reachedBy(n.quorum(), followers, n.AppliedBy)
}
