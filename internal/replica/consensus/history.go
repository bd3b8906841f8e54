package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"

	"example.com/keyspace.git/internal/replica/wal"
)

// A history (wal.History) identifies a lineage: a shard's life since one founding, restore or recovery.
// Replicas of different histories are strangers: they exchange reports, and nothing else.
// A replica that holds data gives it up in only three cases. An operator tells it to, its keys differ from a majority's, or a
// majority of the shard's replicas answer that they have a leader in one other history.
// None rests on which history looks newer, so a wrong clock cannot cost any data.

// forcedTermJump puts a forced replica's term above any that an absent one can hold.
const forcedTermJump = 1 << 20

// Recovered reports whether an operator has forced this log's history. A restored one begins with low terms.
func (s Status) Recovered() bool { return s.Term >= forcedTermJump }

type lineage struct {
	wal.Lineage
	changing bool // a new one is on its way to the disk
	retired  bool // the log is being sealed or set aside, and the Node waits to be closed

	deafUntil  int // see StandDown
	strangerAt int // when a stranger was last heard
	changedAt  int // when the history or the leader last changed; answers to earlier questions may be out of date
}

// weighHistories acts on what strangers have answered. It reports whether the Node must wait before anything else.
func (n *Node) weighHistories(reports map[uint64]heardReport) bool {
	switch successor, overruled := n.successorHistory(reports); {
	case n.changing:
		return true
	case n.last.Index == 0:
		return n.joinBestHistory(reports)
	case overruled && !n.awaitsRestoredPeers():
		n.retire(successor, "a majority of the replicas serve another history")
		return true
	default:
		return n.founding() && n.meetFounders(reports)
	}
}

// successorHistory returns another history in which a majority has a leader, or is electing the operator's choice.
func (n *Node) successorHistory(reports map[uint64]heardReport) (wal.History, bool) {
	forced := map[wal.History]bool{}
	for _, r := range reports {
		forced[r.history] = forced[r.history] || r.Forced
	}
	backers := map[wal.History]int{}
	for _, r := range reports {
		if r.history != n.History && r.AskedAt > n.changedAt && (r.Led || forced[r.history]) {
			if backers[r.history]++; backers[r.history] > len(n.members.listed)/2 {
				return r.history, true
			}
		}
	}
	return wal.History{}, false
}

// joinBestHistory is for a replica with an empty log, which has nothing to lose by a wrong
// choice: it stays silent until a leader welcomes it or every replica has answered.
func (n *Node) joinBestHistory(reports map[uint64]heardReport) bool {
	holders := slices.DeleteFunc(slices.Collect(maps.Values(reports)), func(r heardReport) bool { return r.Last.Index == 0 })
	if len(holders) == 0 || n.leader != 0 {
		return false
	}
	rank := func(r heardReport) int {
		if r.Led {
			return 1
		}
		return 0
	}
	best := slices.MaxFunc(holders, func(a, b heardReport) int {
		return cmp.Or(rank(a)-rank(b), cmp.Compare(a.history.Epoch, b.history.Epoch), cmp.Compare(a.history.ID, b.history.ID))
	})
	if best.history != n.History {
		n.enter(best.history, nil)
	}
	return n.changing
}

// enter moves this log to another history, where it starts silent.
func (n *Node) enter(h wal.History, then func()) {
	next := n.Lineage
	next.History, n.changing, n.recovery.stage = h, true, silent
	n.persist(DiskJob{
		change: func(log Log) error { return log.SetLineage(next) },
		then: func() {
			n.Lineage, n.changing, n.changedAt = next, false, n.now
			// A welcome or an answer that is still on its way was meant for the old history.
			n.recovery.nonce = n.rand.Uint64() | 1
			n.recovery.seal = wal.Seal{}
			clear(n.recovery.reports)
			clear(n.sealing.kept)
			if then != nil {
				then()
			}
		},
	})
}

// later returns the strangers whose data may have replaced this replica's.
func (n *Node) later(reports map[uint64]heardReport) (ids []uint64) {
	for _, id := range n.members.others {
		if r := reports[id]; r.Last.Index != 0 && r.history.Epoch > n.Epoch {
			ids = append(ids, id)
		}
	}
	return ids
}

// Force is the operator's override. It makes this replica's log the shard's, in a new
// history, whatever the others may hold. Enough of them for a quorum must be empty or be
// told to Yield. The owner has the state jump its revision before it serves in the new epoch.
func (n *Node) Force(epoch uint64) error {
	switch {
	case n.leader != 0:
		return errLed
	case n.changing || n.retired || n.recovery.marking:
		return errors.New("this replica is changing its standing: try again")
	case n.last.Index == 0:
		return errors.New("this replica holds no data")
	case epoch <= n.Epoch:
		return fmt.Errorf("this replica is in epoch %d already", n.Epoch)
	}
	n.log.Warn("an operator chose this replica's log; writes that it lacks are lost", "epoch", epoch, "index", n.last.Index)
	n.enter(wal.History{Epoch: epoch, ID: n.rand.Uint64() | 1}, func() {
		n.recovery.forced, n.deafUntil, n.election.abstainUntil = true, 0, 0
		n.forceMembers()
		n.joinElection(n.last, n.term+forcedTermJump)
	})
	return nil
}

// BeginEmpty is the operator's override for a shard whose only replica has lost everything.
// refound must put a newly founded log in place of this one, in the history that it is given.
func (n *Node) BeginEmpty(epoch uint64, refound func(wal.History) error) error {
	switch {
	case n.changing || n.retired:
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
		n.resign("an operator told it to")
		n.election.abstainUntil = n.deafUntil
	}
}

var errLed = errors.New("the shard has a leader")

// Yield is the operator's order to set this log aside, in favour of the one that was forced into epoch.
func (n *Node) Yield(epoch uint64) error {
	n.deafUntil = 0 // one that is empty keeps its Node, and must hear the new leader
	switch {
	case n.last.Index == 0 || n.Epoch >= epoch || n.retired:
	case n.leader != 0:
		return errLed
	default:
		n.retire(wal.History{Epoch: epoch}, "an operator chose another replica's log")
	}
	return nil
}

// Rebuild sets this log aside, so that the replica copies its peers' as it would after damage.
func (n *Node) Rebuild() {
	if !n.retired {
		n.retire(n.History, "its keys are not like those of a majority")
	}
}

func (n *Node) retire(successor wal.History, why string) {
	n.log.Warn("setting this replica's data aside", "why", why, "epoch", successor.Epoch)
	n.leave(func(log Log) error { return errors.Join(log.Discard(successor), ErrSuperseded) })
}
