package consensus

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Followers campaign in a fixed order, this many ticks apart, so that votes are rarely split.
const turnTicks = 2

// An election decides when the replica gives up on a leader or a quorum, and when it campaigns.
type election struct {
	*view
	node     actor
	mayStand func() bool

	timers
	headway headway
}

// timers start afresh when the replica is elected.
type timers struct {
	heardLeaderAt int  // or when the term began, if that is later
	gaveUp        bool // it has stopped waiting for that leader
	campaignAt    int
	abstainUntil  int
	fruitless     int  // terms begun since a leader was last heard
	yielded       bool // it has made way for another's campaign in this term
	withdrawn     bool // it has withdrawn from its own last campaign

	// The last silence that this replica gave up on, though the leader was heard again.
	falseAlarmTicks, falseAlarmAt int

	lastSilence   int  // how long this leader had not heard a quorum, at the last tick
	resigned      bool // it resigned for want of a quorum, and has heard no leader since
	quorumHeardAt int  // when it last heard a quorum before it resigned
}

func (e *election) heardLeader() {
	if waited := e.now - e.heardLeaderAt; e.gaveUp && waited >= e.timeout {
		e.falseAlarmTicks, e.falseAlarmAt = waited, e.now
	} else {
		e.outlasted(waited)
	}
	e.heardLeaderAt, e.gaveUp, e.fruitless, e.resigned, e.yielded = e.heardNow(), false, 0, false, false
	e.campaignAt = e.heardNow() + e.timeout + e.ticksToTurn()
}

// ticksToTurn returns how long this replica leaves to those before it in the order of succession.
func (e *election) ticksToTurn() int {
	size := len(e.members.voters)
	place := (slices.Index(e.members.voters, e.id) - slices.Index(e.members.voters, e.leader) - 1 + size) % size
	return place * turnTicks * e.timeout / e.minTimeout
}

// leaderResigned handles the resignation of a leader that heard no quorum. If this replica had also just
// timed out on that leader, the stall was shared and may come again, so it raises its timeout.
func (e *election) leaderResigned(id uint64) {
	if e.gaveUp {
		e.outlasted(e.now - e.heardLeaderAt)
	} else if e.now-e.falseAlarmAt < e.timeout {
		e.outlasted(e.falseAlarmTicks)
	}
	e.leaderGone(id, "it resigned")
}

// leaderGone skips the wait for silence when id, if it leads, is known to have stopped.
func (e *election) leaderGone(id uint64, why string) {
	if id != e.leader || e.role != raft.StateFollower {
		return
	}
	e.campaignAt = e.now + e.ticksToTurn()
	e.forgetLeader(why)
	e.tickFollower()
}

// forgetLeader lets this replica vote for another: Raft refuses to while it knows a leader.
func (e *election) forgetLeader(why string) {
	e.log.Info("lost the leader", "leader", e.name(e.leader), "term", e.term, "why", why)
	e.gaveUp = true
	_ = e.raft.ForgetLeader() // never fails on a follower
	e.node.flush()
}

func (e *election) forgetSilentLeader(ticks int) {
	if e.role == raft.StateFollower && e.leader != 0 && e.now-e.heardLeaderAt >= ticks {
		e.forgetLeader("it has gone silent")
	}
}

func (e *election) tickFollower() {
	e.forgetSilentLeader(e.timeout)
	due := e.campaignAt
	if e.backlogTicks() > electionTicks {
		due += 2 * electionTicks // let a replica that is keeping up go first
	}
	if e.now < max(due, e.abstainUntil) {
		return
	}
	if e.gaveUp = true; e.mayStand() {
		e.withdrawn = false
		e.postponeCampaign(0)
		e.node.stepLocal(raftpb.MsgHup, 0)
	}
}

// adjustTurn adjusts this replica's turn to another's request for a pre-vote.
//
// If the other replica would get this one's vote, this one postpones its campaign, since two that campaign
// together would split the vote. It does so once a term, as the other may be unable to reach a quorum.
// If the other's log is shorter, it may be unable to win, so this one campaigns next.
func (e *election) adjustTurn(m *raftpb.Message) {
	theirs := Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
	if e.yielded || m.GetTerm() <= e.term {
		return
	}
	if theirs.Before(e.last) {
		if e.role == raft.StateFollower && e.fruitless == 0 {
			next := e.now + turnTicks*e.timeout/e.minTimeout
			if e.leader != 0 {
				next = max(next, e.heardLeaderAt+e.timeout) // and hearing the leader again undoes this
			}
			e.campaignAt = min(e.campaignAt, next)
		}
		return
	}
	if e.leader != 0 {
		return
	}
	if e.role == raft.StateFollower || (e.role == raft.StatePreCandidate && (e.last.Before(theirs) || m.GetFrom() < e.id)) {
		due := e.campaignAt
		e.postponeCampaign(0)
		e.yielded, e.withdrawn, e.campaignAt = true, true, max(e.campaignAt, due)
	}
}

// postponeCampaign gives the election under way time to finish. The time doubles
// with each term that found no leader, so that it outgrows a slow disk's syncs.
func (e *election) postponeCampaign(leastTicks int) {
	ticks := max(leastTicks, 2*turnTicks<<min(max(e.fruitless-1, 0), 5))
	e.campaignAt = e.now + ticks + e.rand.IntN(ticks)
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
func (e *election) resign(why string) {
	e.log.Warn("giving up leadership", "term", e.term, "why", why)
	for _, id := range e.members.others {
		e.node.send(id, Message{Resigned: e.term})
	}
	e.node.stepDown()
	e.campaignAt, e.gaveUp = e.now+e.timeout, true
}

// keepsQuorum is a leader's tick. It resigns, and reports false, if no quorum has answered in time.
func (e *election) keepsQuorum() bool {
	silence := e.quorumSilence()
	if silence <= e.lastSilence {
		e.outlasted(e.lastSilence)
	}
	// The writes that waited for a new leader come in a burst. If that loses a packet, TCP
	// sends it again only after a hasty shard's whole election timeout.
	settled := e.now-e.electedAt >= electionTicks
	if e.lastSilence = silence; silence < e.timeout || !settled {
		return true
	}
	e.resign("no quorum has answered")
	e.resigned, e.quorumHeardAt = true, e.now-silence
	return false
}

func (e *election) termBegan() {
	e.heardLeaderAt, e.gaveUp, e.yielded, e.falseAlarmTicks = e.now, false, false, 0
	e.fruitless++
	e.postponeCampaign(e.extraTimeout() / 2)
}

// won raises the timeout to cover the election. If this replica resigned and was elected again, its peers
// were alive all along, so it covers that silence too.
func (e *election) won() {
	e.outlasted(e.now - e.heardLeaderAt)
	if e.resigned {
		e.outlasted(e.now - e.quorumHeardAt)
	}
	e.timers = timers{}
}
