package consensus

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"

	"example.com/keyspace.git/internal/replica/wal"
)

var errLed = errors.New("the shard has a leader")

// Force is the operator's override. It makes this replica's log the shard's, in a new
// history, whatever the others may hold. Enough of them for a quorum must be empty or be
// told to Yield. The owner has the state jump its revision before it serves in the new epoch.
func (n *Node) Force(epoch uint64) error {
	switch {
	case n.leader != 0:
		return errLed
	case n.recovery.changing || n.retired || n.recovery.marking:
		return errors.New("this replica is changing its standing: try again")
	case n.last.Index == 0:
		return errors.New("this replica holds no data")
	case epoch <= n.Epoch:
		return fmt.Errorf("this replica is in epoch %d already", n.Epoch)
	case n.gap != nil:
		n.leave(func(log Log) error { return errors.Join(log.DropAfterGap(), ErrGapDropped) })
		return errors.New("this replica is dropping entries that it cannot apply: try again")
	}
	n.log.Warn("an operator chose this replica's log; writes that it lacks are lost", "epoch", epoch, "index", n.last.Index)
	n.recovery.enter(wal.History{Epoch: epoch, ID: n.rand.Uint64() | 1}, func() {
		n.recovery.forced, n.deafUntil, n.election.abstainUntil = true, 0, 0
		n.forceMembers()
		n.recovery.joinElection(n.last, n.term+forcedTermJump)
	})
	return nil
}

// BeginEmpty is the operator's override for a shard whose only replica has lost everything.
// refound must put a newly founded log in place of this one, in the history that it is given.
func (n *Node) BeginEmpty(epoch uint64, refound func(wal.History) error) error {
	switch {
	case n.recovery.changing || n.retired:
		return errors.New("this replica is changing its standing: try again")
	case n.last.Index != 0 || len(n.members.listed) > 1:
		return errors.New("this replica holds data, or has peers that may")
	case epoch <= n.Epoch:
		return fmt.Errorf("this replica is in epoch %d already", n.Epoch)
	}
	n.log.Warn("an operator chose to begin the shard again, empty", "epoch", epoch)
	n.leave(func(Log) error { return errors.Join(refound(wal.History{Epoch: epoch}), ErrSuperseded) })
	return nil
}

// StandDown makes this replica ignore Raft's messages for some ticks, or until it is forced.
// Once most replicas have been told, a shard that was well has no leader, and an operator can Force it.
func (n *Node) StandDown(ticks int) {
	n.log.Warn("an operator told this replica to stand down")
	n.deafUntil = n.now + ticks
	if len(n.members.listed) == 1 && n.role == raft.StateLeader { // it has no quorum to lose
		n.election.resign("an operator told it to")
		n.election.abstainUntil = n.deafUntil
	}
}

// Yield is the operator's order to set this log aside, in favour of the one that was forced into epoch.
func (n *Node) Yield(epoch uint64) error {
	n.deafUntil = 0 // one that is empty keeps its Node, and must hear the new leader
	switch {
	case n.last.Index == 0 || n.Epoch >= epoch || n.retired:
	case n.leader != 0:
		return errLed
	default:
		n.recovery.retire(wal.History{Epoch: epoch}, "an operator chose another replica's log")
	}
	return nil
}

// Rebuild sets this log aside, so that the replica copies its peers' as it would after damage.
func (n *Node) Rebuild() {
	if !n.retired {
		n.recovery.retire(n.History, "its keys are not like those of a majority")
	}
}
