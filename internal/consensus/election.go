package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Followers campaign in a fixed order, this many ticks apart, so that votes are rarely split.
const turnTicks = 2

type election struct {
	heardLeaderAt int
	campaignAt    int
	fruitless     int // terms begun since a leader was last heard
}

func (n *Node) heardLeader() {
	n.election = election{heardLeaderAt: n.heardNow(), campaignAt: n.heardNow() + electionTicks + n.turn()*turnTicks}
}

// turn returns this replica's place, from 0, in the order of succession to the leader.
func (n *Node) turn() int {
	size := len(n.voters)
	return (slices.Index(n.voters, n.id) - slices.Index(n.voters, n.leader) - 1 + size) % size
}

// leaderGone skips the wait for silence when id, if it leads, is known to have stopped.
func (n *Node) leaderGone(id uint64, why string) {
	if id != n.leader || n.role != raft.StateFollower {
		return
	}
	n.election.campaignAt = n.now + n.turn()*turnTicks
	n.forgetLeader(why)
	n.tickFollower()
}

// forgetLeader lets this replica vote for another: Raft refuses to while it knows a leader.
func (n *Node) forgetLeader(why string) {
	n.log.Info("lost the leader", "leader", n.name(n.leader), "term", n.term, "why", why)
	_ = n.raft.ForgetLeader() // never fails on a follower
	n.flush()
}

func (n *Node) tickFollower() {
	// A little ahead of the first campaign, since replicas' ticks are out of phase.
	if n.leader != 0 && n.now-n.election.heardLeaderAt >= electionTicks-turnTicks {
		n.forgetLeader("it has gone silent")
	}
	due := n.election.campaignAt
	if n.backlogTicks() > electionTicks {
		due += 2 * electionTicks // let a replica that is keeping up go first
	}
	if n.now >= due && n.mayLead() {
		n.postponeCampaign()
		_ = n.raft.Campaign() // never fails
	}
}

// postponeCampaign gives the election under way time to finish. The time doubles
// with each term that found no leader, so that it outgrows a slow disk's syncs.
func (n *Node) postponeCampaign() {
	ticks := 2 * turnTicks << min(max(n.election.fruitless-1, 0), 5)
	n.election.campaignAt = n.now + ticks + n.rand.IntN(ticks)
}

func (n *Node) tickLeader() {
	if !n.quorumHeardWithin(electionTicks) {
		n.resign("no quorum has answered")
		return
	}
	if n.now%n.heartbeatEvery() == 0 {
		n.stepLocal(raftpb.MsgBeat, 0)
	}
	n.watchOwnProgress()
	n.renewTermForRecovery()
}

func (n *Node) quorumHeardWithin(ticks int) bool {
	heard := 0
	for _, id := range n.voters {
		if id == n.id || n.now-n.peers[id].heardAt < ticks {
			heard++
		}
	}
	return heard >= n.quorum()
}

// resign steps down and says so, since the followers may still be hearing us.
func (n *Node) resign(why string) {
	n.log.Warn("giving up leadership", "term", n.term, "why", why)
	for _, id := range n.others {
		n.send(id, Message{Resigned: n.term})
	}
	// The first check marks every follower inactive, and the second acts on that.
	n.stepLocal(raftpb.MsgCheckQuorum, 0)
	n.stepLocal(raftpb.MsgCheckQuorum, 0)
	n.election.campaignAt = n.now + electionTicks
}

// leadershipChanged runs when the role, the term or the known leader has changed.
func (n *Node) leadershipChanged(newTerm bool) {
	n.failReads()
	n.idle = false
	n.health.stall, n.health.handoverTo, n.proposedAt = stall{}, 0, 0
	if newTerm {
		n.election.fruitless++
		n.postponeCampaign()
	}
	switch {
	case n.role == raft.StateLeader:
		n.log.Info("elected leader", "term", n.term)
		n.election.fruitless = 0
		n.recovery.forced = false
		for _, p := range n.peers {
			p.heardAt = n.now // they get a full timeout to answer
		}
	case n.leader != 0:
		n.log.Info("following", "leader", n.name(n.leader), "term", n.term)
	}
}
