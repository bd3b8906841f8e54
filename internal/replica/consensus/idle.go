package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// An idle replica's main cost is waking up. So a leader with no writes sends heartbeats only this often, and
// says so in its messages. Both ends then count silence from when the next heartbeat is due, so a
// late heartbeat has the same margin as on a busy shard.
const idleHeartbeatTicks = 8

// SetIdle tells a leader whether its shard is without writes. On any other replica it does nothing.
func (n *Node) SetIdle(idle bool) {
	if !n.Serving() || idle == n.idle {
		return
	}
	n.idle = idle
	n.stepLocal(raftpb.MsgBeat, 0) // tells the followers
}

// Idle reports whether the group beats slowly.
func (n *Node) Idle() bool { return n.idle }

func (v *view) heartbeatEvery() int {
	if v.idle {
		return idleHeartbeatTicks
	}
	return heartbeatTicks
}

// heardNow returns the tick from which silence counts, for a peer that has just been heard.
func (v *view) heardNow() int { return v.now + v.heartbeatEvery() - heartbeatTicks }

// QuietTicks returns how many of the coming ticks have nothing urgent to do. The
// owner may sleep through them, if it makes up those that are due before any other call.
func (n *Node) QuietTicks() int {
	switch {
	case !n.idle || n.sealing.stopping():
		return 0
	case n.role == raft.StateLeader:
		return idleHeartbeatTicks - 1 - n.now%idleHeartbeatTicks
	default:
		return max(0, n.election.heardLeaderAt+2*heartbeatTicks-1-n.now)
	}
}
