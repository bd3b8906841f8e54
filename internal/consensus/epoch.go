package consensus

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
)

// An epoch begins when an operator overrules the shard's logs, by forcing one of
// them or by restoring a backup. Replicas of different epochs do not mix: those
// of the lower one set their data aside.

const (
	// forcedTermJump puts a forced replica's term above any that an absent one can hold.
	forcedTermJump = 1 << 20

	// foundingIndex is where a log ends until its shard has had a leader.
	foundingIndex = 1
)

// founding reports whether this replica holds only what it was founded with, and nobody has vouched for that.
func (n *Node) founding() bool { return n.last.Index == foundingIndex && !n.recovery.forced }

// overruledBy reports whether a message from a higher epoch ends ours. A restored backup does so
// only once a majority holds it, since one machine may have been given it in place of a lost disk.
func (n *Node) overruledBy(m Message) bool {
	agreeing := 0
	for _, id := range n.others {
		if n.peers[id].epoch == m.Epoch {
			agreeing++
		}
	}
	return !m.Founding || agreeing > len(n.configured)/2
}

// unrestored returns the peers that keep their own data in spite of this replica's backup.
func (n *Node) unrestored() (ids []uint64) {
	for _, id := range n.others {
		if p := n.peers[id]; n.founding() && p.spoke && p.epoch < n.epoch {
			ids = append(ids, id)
		}
	}
	return ids
}

// Force is the operator's override. It makes this replica's log the shard's, in
// a new epoch, whatever the others may hold. They set their data aside when they
// hear of it, and a quorum of them must be running to elect this one. The owner
// has the state jump its revision before it serves in the new epoch.
func (n *Node) Force(epoch uint64) error {
	switch {
	case n.leader != 0:
		return errors.New("the shard has a leader")
	case n.last.Index == 0 || !slices.Contains(n.voters, n.id):
		return errors.New("this replica holds no data")
	case epoch <= n.epoch:
		return fmt.Errorf("this replica is in epoch %d already", n.epoch)
	}
	n.log.Warn("an operator chose this replica's log; writes that it lacks are lost", "epoch", epoch, "index", n.last.Index)
	n.persist(DiskJob{
		change: func(log Log) error { return log.SetEpoch(epoch) },
		then: func() {
			n.epoch = epoch
			n.recovery.stage, n.recovery.forced = silent, true
			clear(n.recovery.reports)
			n.joinElection(n.last, n.term+forcedTermJump)
		},
	})
	return nil
}

// retire gives up this log for the one that an operator chose.
func (n *Node) retire(m Message) {
	n.log.Warn("the shard was recovered from another replica; setting this one's data aside", "epoch", m.Epoch, "told_by", n.name(m.From))
	n.failReads()
	n.retired, n.role, n.leader = true, raft.StateFollower, 0
	n.persist(DiskJob{change: func(log Log) error { return errors.Join(log.Discard(m.Epoch), ErrSuperseded) }})
}
