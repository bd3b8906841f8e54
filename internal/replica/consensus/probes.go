package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// repeatsAProbe reports whether m should be dropped, as the network might have dropped it.
//
// Until a leader knows where a follower's log ends, the library sends it a full message
// for each heartbeat that it answers. One that wakes from a pause answers hundreds at once,
// since every round of reads has one, and the copies would fill the network for seconds.
func (n *Node) repeatsAProbe(from *peer, m *raftpb.Message) bool {
	if m.GetType() != raftpb.MsgHeartbeatResp || n.role != raft.StateLeader || m.GetTerm() != n.term {
		return false
	}
	if !n.isIn(tracker.StateProbe, m.GetFrom()) {
		return false
	}
	if n.now < from.nextProbeAt {
		return true
	}
	from.nextProbeAt = n.now + heartbeatTicks
	return false
}

// repeatsARejection reports whether m should be dropped likewise.
//
// When a follower's way changes, its rejections of the appends that overtook others come mixed with its acknowledgements of those.
// For each such pair the library would send all that is in flight again, which for one that is far behind is its whole window.
func (n *Node) repeatsARejection(from *peer, m *raftpb.Message) bool {
	if m.GetType() != raftpb.MsgAppResp || !m.GetReject() || n.role != raft.StateLeader || m.GetTerm() != n.term ||
		!n.isIn(tracker.StateReplicate, m.GetFrom()) || n.missedBytes(m.GetRejectHint()) <= n.leapBytes {
		return false
	}
	if n.now < from.nextResendAt {
		return true
	}
	from.nextResendAt = n.now + electionTicks
	return false
}

func (n *Node) isIn(state tracker.StateType, follower uint64) (is bool) {
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		is = is || id == follower && p.State == state
	})
	return is
}
