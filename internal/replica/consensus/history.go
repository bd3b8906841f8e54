package consensus

import (
	"cmp"
	"errors"
	"maps"
	"slices"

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
	changing bool // a new one is on its way to the disk

	strangerAt int // when a stranger was last heard
	changedAt  int // when the history or the leader last changed; answers to earlier questions may be out of date
}

// weighHistories acts on what strangers have answered. It reports whether the Node must wait before anything else.
func (r *recovery) weighHistories(reports map[uint64]heardReport) bool {
	switch successor, overruled := r.successorHistory(reports); {
	case r.changing:
		return true
	case r.last.Index == 0:
		return r.joinBestHistory(reports)
	case overruled && !r.awaitsRestoredPeers():
		r.retire(successor, "a majority of the replicas serve another history")
		return true
	default:
		return r.founding() && r.meetFounders(reports)
	}
}

// successorHistory returns another history in which a majority has a leader, or is electing the operator's choice.
func (r *recovery) successorHistory(reports map[uint64]heardReport) (wal.History, bool) {
	forced := map[wal.History]bool{}
	for _, heard := range reports {
		forced[heard.history] = forced[heard.history] || heard.Forced
	}
	backers := map[wal.History]int{}
	for _, heard := range reports {
		if heard.history != r.History && heard.AskedAt > r.changedAt && (heard.Led || forced[heard.history]) {
			if backers[heard.history]++; backers[heard.history] > len(r.members.listed)/2 {
				return heard.history, true
			}
		}
	}
	return wal.History{}, false
}

// joinBestHistory is for a replica with an empty log, which has nothing to lose by a wrong
// choice: it stays silent until a leader welcomes it or every replica has answered.
func (r *recovery) joinBestHistory(reports map[uint64]heardReport) bool {
	holders := slices.DeleteFunc(slices.Collect(maps.Values(reports)), func(heard heardReport) bool { return heard.Last.Index == 0 })
	if len(holders) == 0 || r.leader != 0 {
		return false
	}
	rank := func(heard heardReport) int {
		if heard.Led {
			return 1
		}
		return 0
	}
	best := slices.MaxFunc(holders, func(a, b heardReport) int {
		return cmp.Or(rank(a)-rank(b), cmp.Compare(a.history.Epoch, b.history.Epoch), cmp.Compare(a.history.ID, b.history.ID))
	})
	if best.history != r.History {
		r.enter(best.history, nil)
	}
	return r.changing
}

// enter moves this log to another history, where it starts silent.
func (r *recovery) enter(h wal.History, then func()) {
	next := r.Lineage
	next.History, r.changing, r.stage = h, true, silent
	r.node.persist(DiskJob{
		change: func(log Log) error { return log.SetLineage(next) },
		then: func() {
			r.Lineage, r.changing, r.changedAt = next, false, r.now
			// A welcome or an answer that is still on its way was meant for the old history.
			r.nonce = r.rand.Uint64() | 1
			r.seal = wal.Seal{}
			clear(r.reports)
			r.forgetHolders()
			r.odometer.reset()
			r.keeper.dropTokens()
			if then != nil {
				then()
			}
		},
	})
}

// later returns the strangers whose data may have replaced this replica's.
func (r *recovery) later(reports map[uint64]heardReport) (ids []uint64) {
	for _, id := range r.members.others {
		if heard := reports[id]; heard.Last.Index != 0 && heard.history.Epoch > r.Epoch {
			ids = append(ids, id)
		}
	}
	return ids
}

func (r *recovery) retire(successor wal.History, why string) {
	r.log.Warn("setting this replica's data aside", "why", why, "epoch", successor.Epoch)
	r.node.leave(func(log Log) error { return errors.Join(log.Discard(successor), ErrSuperseded) })
}
