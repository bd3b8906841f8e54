package consensus

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Followers campaign in a fixed order, this many ticks apart, so that votes are rarely split.
const turnTicks = 2

type election struct {
	heardLeaderAt int  // or when the term began, if that is later
	gaveUp        bool // it has stopped waiting for that leader
	campaignAt    int
	abstainUntil  int
	fruitless     int  // terms begun since a leader was last heard
	yielded       bool // it has made way for another's campaign in this term
	withdrawn     bool // it has withdrawn from its own last campaign

	// The last silence that this replica gave up on, though the leader was heard again.
	falseAlarmTicks, falseAlarmAt int

	electedAt     int
	quorumSilence int  // how long this leader had not heard a quorum, at the last tick
	resigned      bool // it resigned for want of a quorum, and has heard no leader since
	quorumHeardAt int  // when it last heard a quorum before it resigned
}

func (n *Node) heardLeader() {
	e := &n.election
	if waited := n.now - e.heardLeaderAt; e.gaveUp && waited >= n.timeout {
		e.falseAlarmTicks, e.falseAlarmAt = waited, n.now
	} else {
		n.outlasted(waited)
	}
	e.heardLeaderAt, e.gaveUp, e.fruitless, e.resigned, e.yielded = n.heardNow(), false, 0, false, false
	e.campaignAt = n.heardNow() + n.timeout + n.ticksToTurn()
}

// ticksToTurn returns how long this replica leaves to those before it in the order of succession.
func (n *Node) ticksToTurn() int {
	size := len(n.members.voters)
	place := (slices.Index(n.members.voters, n.id) - slices.Index(n.members.voters, n.leader) - 1 + size) % size
	return place * turnTicks * n.timeout / n.minTimeout
}

// leaderResigned handles the resignation of a leader that heard no quorum. If this replica had also just
// timed out on that leader, the stall was shared and may come again, so it raises its timeout.
func (n *Node) leaderResigned(id uint64) {
	if e := &n.election; e.gaveUp {
		n.outlasted(n.now - e.heardLeaderAt)
	} else if n.now-e.falseAlarmAt < n.timeout {
		n.outlasted(e.falseAlarmTicks)
	}
	n.leaderGone(id, "it resigned")
}

// leaderGone skips the wait for silence when id, if it leads, is known to have stopped.
func (n *Node) leaderGone(id uint64, why string) {
	if id != n.leader || n.role != raft.StateFollower {
		return
	}
	n.election.campaignAt = n.now + n.ticksToTurn()
	n.forgetLeader(why)
	n.tickFollower()
}

// forgetLeader lets this replica vote for another: Raft refuses to while it knows a leader.
func (n *Node) forgetLeader(why string) {
	n.log.Info("lost the leader", "leader", n.name(n.leader), "term", n.term, "why", why)
	n.election.gaveUp = true
	_ = n.raft.ForgetLeader() // never fails on a follower
	n.flush()
}

func (n *Node) forgetSilentLeader(ticks int) {
	if n.role == raft.StateFollower && n.leader != 0 && n.now-n.election.heardLeaderAt >= ticks {
		n.forgetLeader("it has gone silent")
	}
}

func (n *Node) tickFollower() {
	n.forgetSilentLeader(n.timeout)
	due := n.election.campaignAt
	if n.backlogTicks() > electionTicks {
		due += 2 * electionTicks // let a replica that is keeping up go first
	}
	if n.now < max(due, n.election.abstainUntil) {
		return
	}
	if n.election.gaveUp = true; n.mayLead() {
		n.election.withdrawn = false
		n.postponeCampaign(0)
		n.stepLocal(raftpb.MsgHup, 0)
	}
}

// adjustTurn adjusts this replica's turn to another's request for a pre-vote.
//
// If the other replica would get this one's vote, this one postpones its campaign, since two that campaign
// together would split the vote. It does so once a term, as the other may be unable to reach a quorum.
// If the other's log is shorter, it may be unable to win, so this one campaigns next.
func (n *Node) adjustTurn(m *raftpb.Message) {
	e, theirs := &n.election, Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
	if e.yielded || m.GetTerm() <= n.term {
		return
	}
	if theirs.Before(n.last) {
		if n.role == raft.StateFollower && e.fruitless == 0 {
			next := n.now + turnTicks*n.timeout/n.minTimeout
			if n.leader != 0 {
				next = max(next, e.heardLeaderAt+n.timeout) // and hearing the leader again undoes this
			}
			e.campaignAt = min(e.campaignAt, next)
		}
		return
	}
	if n.leader != 0 {
		return
	}
	if n.role == raft.StateFollower || (n.role == raft.StatePreCandidate && (n.last.Before(theirs) || m.GetFrom() < n.id)) {
		due := e.campaignAt
		n.postponeCampaign(0)
		e.yielded, e.withdrawn, e.campaignAt = true, true, max(e.campaignAt, due)
	}
}

// postponeCampaign gives the election under way time to finish. The time doubles
// with each term that found no leader, so that it outgrows a slow disk's syncs.
func (n *Node) postponeCampaign(leastTicks int) {
	ticks := max(leastTicks, 2*turnTicks<<min(max(n.election.fruitless-1, 0), 5))
	n.election.campaignAt = n.now + ticks + n.rand.IntN(ticks)
}

func (n *Node) tickLeader() {
	silence := n.quorumSilence()
	if silence <= n.election.quorumSilence {
		n.outlasted(n.election.quorumSilence)
	}
	// The writes that waited for a new leader come in a burst. If that loses a packet, TCP
	// sends it again only after a hasty shard's whole election timeout.
	settled := n.now-n.election.electedAt >= electionTicks
	if n.election.quorumSilence = silence; silence >= n.timeout && settled {
		n.resign("no quorum has answered")
		n.election.resigned, n.election.quorumHeardAt = true, n.now-silence
		return
	}
	if n.now%n.heartbeatEvery() == 0 {
		n.stepLocal(raftpb.MsgBeat, 0)
	}
	n.tickPolicy()
	n.renewTermForRecovery()
	if n.role == raft.StateLeader {
		n.resignIfStuck()
	}
}

// quorumSilence returns the fewest ticks within which a quorum has been heard.
func (n *Node) quorumSilence() int {
	return n.now - reachedBy(n.members.quorum(), n.members.voters, func(id uint64) int {
		if id == n.id {
			return n.now
		}
		return n.peers[id].heardAt
	})
}

// reachedBy returns the highest value that count of the replicas have reached.
func reachedBy[T cmp.Ordered](count int, ids []uint64, value func(id uint64) T) T {
	values := make([]T, 0, 8)
	for _, id := range ids {
		values = append(values, value(id))
	}
	slices.Sort(values)
	return values[len(values)-count]
}

// resign steps down and says so, since the followers may still be hearing us.
func (n *Node) resign(why string) {
	n.log.Warn("giving up leadership", "term", n.term, "why", why)
	for _, id := range n.members.others {
		n.send(id, Message{Resigned: n.term})
	}
	n.stepDown()
	n.election.campaignAt, n.election.gaveUp = n.now+n.timeout, true
}

// stepDown makes the leader a follower in its own term.
func (n *Node) stepDown() {
	// The first check marks every follower inactive, and the second acts on that.
	n.stepLocal(raftpb.MsgCheckQuorum, 0)
	n.stepLocal(raftpb.MsgCheckQuorum, 0)
	if n.role == raft.StateLeader { // the only voter is its own quorum
		n.raiseTerm(n.term + 1)
	}
}

// leadershipChanged runs when the role, the term or the known leader has changed.
func (n *Node) leadershipChanged(newTerm bool) {
	e := &n.election
	n.failReads()
	n.idle, n.changedAt, n.health.headway = false, n.now, headway{at: n.now}
	n.changes = changes{}
	n.startPolicy()
	n.noteLeader()
	if newTerm {
		e.heardLeaderAt, e.gaveUp, e.yielded, e.falseAlarmTicks = n.now, false, false, 0
		e.fruitless++
		n.postponeCampaign(n.extraTimeout() / 2)
	}
	switch {
	case n.role == raft.StateLeader:
		n.log.Info("elected leader", "term", n.term)
		// Raise the timeout to cover the election. If this replica resigned and was elected again, its peers
		// were alive all along, so cover that silence too.
		n.outlasted(n.now - e.heardLeaderAt)
		if e.resigned {
			n.outlasted(n.now - e.quorumHeardAt)
		}
		*e = election{electedAt: n.now}
		n.recovery.forced = false
		for _, p := range n.peers {
			p.heardAt = n.now // they get a full timeout to answer
		}
	case n.leader != 0:
		n.log.Info("following", "leader", n.name(n.leader), "term", n.term)
	}
}
