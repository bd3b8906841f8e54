package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"example.com/keyspace.git/internal/replica/wal"
)

// A replica is unhealthy once it has applied nothing for this long, or has a job this old.
// An idle leader proposes probes far more often.
const unhealthyTicks = 80

type health struct {
	disk, apply backlog
	appliedAt   int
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

func (v *view) backlogTicks() int { return max(v.health.disk.age(v.now), v.health.apply.age(v.now)) }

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
	TimeoutTicks  int    // the silence after which it takes its leader or quorum to be gone
	SlackTicks    int    // how far slow machines or links have raised that
	Waiting       string // what keeps it from being proven or whole

	Roster uint64   // the version of the roster that it counts by
	Voters []uint64 // of that roster; the caller must not change them
}

// Status returns the Node's state.
func (n *Node) Status() Status {
	s := Status{
		History: n.History, Term: n.term, Leader: n.leader, Last: n.last, Applied: n.applied,
		Serving: n.Serving(), Proven: n.recovery.stage == proven && !n.retired,
		ApplyTicks: n.health.apply.age(n.now), TimeoutTicks: n.timeout, SlackTicks: n.extraTimeout(), Waiting: n.recovery.waiting,
		Roster: n.members.active.Version, Voters: n.members.voters,
	}
	if n.gap != nil && s.Waiting == "" {
		s.Waiting = "fetching the entries that it missed"
	}
	s.Leaderless = n.leader == 0 && n.now-n.election.heardLeaderAt > 3*n.timeout
	s.Readable = s.Proven && n.recovery.trusted() && n.applied.Index >= n.recovery.readableAt
	s.Healthy = s.Readable && n.leader != 0 && n.applied.Term == n.term &&
		n.now-n.health.appliedAt < unhealthyTicks && n.backlogTicks() < unhealthyTicks
	return s
}

// NeededFrom returns the first index that a responsive follower still needs from
// this leader's log, so that it is kept. On any other replica it is past the log's end.
func (v *view) NeededFrom() uint64 {
	from := v.last.Index + 1
	v.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if v.role == raft.StateLeader && id != v.id && v.now-v.peers[id].heardAt < unhealthyTicks {
			from = min(from, max(v.needsAfter(id, p), p.PendingSnapshot, v.peers[id].applied)+1)
		}
	})
	return from
}

// Absent returns the voters that this leader has long done without. On any other replica it is empty.
func (v *view) Absent() []uint64 {
	return slices.DeleteFunc(slices.Clone(v.members.voters), func(id uint64) bool {
		p := v.peers[id]
		return v.role != raft.StateLeader || id == v.id || v.now-v.electedAt < v.timeout || p.proven && v.now-p.heardAt < unhealthyTicks
	})
}

// HeldByAll returns the index through which every member has this leader's log. On any other replica it is 0.
func (v *view) HeldByAll() uint64 {
	if v.role != raft.StateLeader {
		return 0
	}
	held := v.last.Index
	v.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) { held = min(held, v.needsAfter(id, p)) })
	return held
}

// Unsent returns the committed entries [lo, hi) that this replica has yet to send
// a follower, if that is far behind or is filling a gap. Otherwise both are 0.
func (v *view) Unsent(follower uint64) (lo, hi uint64) {
	const nearEntries = 64
	if p := v.peers[follower]; p != nil && p.behindGap && p.unfilled[0] < p.unfilled[1] {
		return p.unfilled[0], p.unfilled[1]
	}
	if v.role != raft.StateLeader || v.AppliedBy(follower)+nearEntries >= v.applied.Index {
		return 0, 0
	}
	v.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if end := min(v.applied.Index, v.syncedIndex()); id == follower && p.Next <= end {
			lo, hi = p.Next, end+1
		}
	})
	return lo, hi
}

// AppliedBy returns the index that a peer last said it had applied.
func (v *view) AppliedBy(id uint64) uint64 {
	if p := v.peers[id]; p != nil {
		return p.applied
	}
	return 0
}

// AppliedWithoutLeader returns the indexes that one voter and a quorum have applied, not counting
// this replica. If there is no quorum without it, both are its own.
func (v *view) AppliedWithoutLeader() (byOne, byQuorum uint64) {
	followers := slices.DeleteFunc(slices.Clone(v.members.voters), func(id uint64) bool { return id == v.id })
	if len(followers) < v.members.quorum() {
		return v.applied.Index, v.applied.Index
	}
	return reachedBy(1, followers, v.AppliedBy), reachedBy(v.members.quorum(), followers, v.AppliedBy)
}
