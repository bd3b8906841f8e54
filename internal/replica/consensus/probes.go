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
	probing := false
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		probing = probing || id == m.GetFrom() && p.State == tracker.StateProbe
	})
	if !probing {
		return false
	}
	if n.now < from.nextProbeAt {
		return true
	}
	from.nextProbeAt = n.now + heartbeatTicks
	return false
}
