package consensus

import (
	"fmt"

	"example.com/keyspace.git/internal/replica/wal"
)

// Each machine founds or restores its replicas alone. So the founders name their history when
// they meet: each draws a token, and the ID is the sum of the tokens of all that hold the same
// state. Nobody votes until they agree. The same backup restored again gets other tokens.

// FoundingIndex is where a log ends until its shard has had a leader.
const FoundingIndex = 1

// founding reports whether this replica holds only what it was founded with, and nobody has vouched for that.
func (r *recovery) founding() bool { return r.last.Index == FoundingIndex && !r.forced }

// awaitsRestoredPeers reports whether this replica holds a backup that the others may be about to get too.
func (r *recovery) awaitsRestoredPeers() bool { return r.founding() && r.Epoch != 0 && r.ID == 0 }

// FoundByMajority is the controller's word, for some ticks, that this group holds only copies of keys that another still serves.
// Members that are silent then count as ones that have lost their disks, and copy the group's log when they return.
// A replica that has restarted since its group began takes no notice, since it may have forgotten entries too.
func (n *Node) FoundByMajority(ticks int) { n.recovery.excuseUntil = n.now + ticks }

// HoldFounding keeps a restored replica from agreeing on a history for as long as held says so.
func (n *Node) HoldFounding(held func() bool) { n.recovery.onHold = held }

// excuses reports whether this replica may go on without so many members.
func (r *recovery) excuses(missing int) bool {
	return r.now < r.excuseUntil && r.unbroken && !r.lost && missing < r.members.quorum()
}

// meetFounders reports whether the founders have yet to agree on their history.
func (r *recovery) meetFounders(reports map[uint64]heardReport) bool {
	var absent, unlike []uint64
	named, founders, agreed := wal.History{Epoch: r.Epoch, ID: r.Token}, 1, r.ID != 0
	for _, id := range r.members.others {
		switch heard, answered := reports[id]; {
		case !answered || (heard.Last.Index == FoundingIndex && heard.Token == 0):
			absent = append(absent, id)
		case heard.history == r.History && (heard.Last.Index > FoundingIndex || heard.Forced):
			return false // it has begun
		case heard.Last.Index == FoundingIndex && heard.Origin == r.Origin && !heard.Forced:
			named.Epoch, named.ID = max(named.Epoch, heard.history.Epoch), named.ID+heard.Token
			founders, agreed = founders+1, agreed && heard.history == r.History
		case heard.Last.Index != 0:
			unlike = append(unlike, id)
			named.Epoch = max(named.Epoch, heard.history.Epoch+1)
		}
	}
	named.ID |= 1
	switch {
	case r.Token == 0:
	case agreed:
		return false
	case len(unlike) > 0 && r.Epoch == 0:
		r.waitFor(fmt.Sprintf("founded empty, unlike %s: `keyspace recover` keeps their data, and moving their directories aside drops it", r.names(unlike)))
	case len(unlike) > 0 && founders < r.members.quorum():
		r.waitFor(fmt.Sprintf("restored from a backup, unlike %s: restore a majority of the replicas from one backup, or move this one's directory aside to keep their data", r.names(unlike)))
	case len(absent) > 0 && !r.excuses(len(absent)):
		r.waitForAbsent(absent)
	case founders < r.members.quorum():
		r.waitFor(fmt.Sprintf("only %d of %d replicas were founded, and the others are empty", founders, len(r.members.voters)))
	case r.onHold != nil && r.onHold():
		r.waitFor("restored, and waiting until most replicas of each stripe of its shard, and of the ordering group, are restored from the same backup: " +
			"stop the shard's other machines, and restore them too. Or join what is left by `keyspace recover`")
	case named != r.History:
		r.enter(named, nil)
	}
	return true
}
