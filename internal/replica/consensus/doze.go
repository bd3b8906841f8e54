package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A group with Config.Dozes slows its clocks once nobody has used it for a while, and all is well. Every timer counts
// ticks, so beats, health and elections keep their proportions. Safety never depends on the rate of ticks.
//
// A follower that ticked fast under a dozing leader would depose it. So each message says whether its sender is
// drowsy. A leader dozes only while all its followers are, and one that stops being so tells it at once.
const (
	// DozeFactor is how many times longer a tick lasts while the Node is Dozing.
	DozeFactor = 5
	awakeTicks = 400
)

// Dozing reports whether the owner should tick slowly.
func (n *Node) Dozing() bool { return n.dozing }

// Rouse tells the Node that somebody needs it, which keeps the whole group awake for a while.
func (n *Node) Rouse() {
	n.rousedAt = n.now
	n.wakeIfNeeded()
}

func (n *Node) drowsy() bool {
	return n.dozes && n.idle && n.now-n.rousedAt >= awakeTicks && !n.sealing.stopping() && n.gap == nil &&
		n.backlogTicks() < idleHeartbeatTicks && n.now-n.health.appliedAt < 3*idleHeartbeatTicks && n.reach.unreached() == 0
}

func (n *Node) mayDoze() bool {
	if drowsy := n.drowsy(); !drowsy || n.role != raft.StateLeader {
		return drowsy
	}
	restless := func(id uint64) bool { return !n.isFit(id) || !n.peers[id].drowsy || !n.members.votes(id) }
	return n.Accepting() && len(n.policy.Better) == 0 && !slices.ContainsFunc(n.members.others, restless)
}

func (n *Node) wakeIfNeeded() {
	if n.dozing && !n.mayDoze() {
		n.setDozing(false)
	}
}

func (n *Node) setDozing(dozing bool) {
	switch n.dozing = dozing; {
	case n.role == raft.StateLeader:
		n.stepLocal(raftpb.MsgBeat, 0)
	case n.leader != 0:
		n.send(n.leader, Message{})
		n.election.expectLeaderNow()
	}
}

// expectLeaderNow is for a follower that has left a doze and told its leader, which then beats at once.
// So the leader's silence counts from now at the latest, and not from when its next slow beat was due.
func (e *election) expectLeaderNow() {
	early := max(e.heardLeaderAt-e.now, 0)
	e.heardLeaderAt -= early
	e.campaignAt -= early
}
