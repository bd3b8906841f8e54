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
func (n *Node) founding() bool { return n.last.Index == FoundingIndex && !n.recovery.forced }

// awaitsRestoredPeers reports whether this replica holds a backup that the others may be about to get too.
func (n *Node) awaitsRestoredPeers() bool { return n.founding() && n.Epoch != 0 && n.ID == 0 }

// meetFounders reports whether the founders have yet to agree on their history.
func (n *Node) meetFounders(reports map[uint64]heardReport) bool {
	var absent, unlike []uint64
	named, founders, agreed := wal.History{Epoch: n.Epoch, ID: n.Token}, 1, n.ID != 0
	for _, id := range n.members.others {
		switch r, answered := reports[id]; {
		case !answered || (r.Last.Index == FoundingIndex && r.Token == 0):
			absent = append(absent, id)
		case r.history == n.History && (r.Last.Index > FoundingIndex || r.Forced):
			return false // it has begun
		case r.Last.Index == FoundingIndex && r.Origin == n.Origin && !r.Forced:
			named.Epoch, named.ID = max(named.Epoch, r.history.Epoch), named.ID+r.Token
			founders, agreed = founders+1, agreed && r.history == n.History
		case r.Last.Index != 0:
			unlike = append(unlike, id)
			named.Epoch = max(named.Epoch, r.history.Epoch+1)
		}
	}
	named.ID |= 1
	switch {
	case n.Token == 0:
	case agreed:
		return false
	case len(unlike) > 0 && n.Epoch == 0:
		n.waitFor(fmt.Sprintf("founded empty, unlike %s: `keyspace recover` keeps their data, and moving their directories aside drops it", n.names(unlike)))
	case len(unlike) > 0 && founders < n.members.quorum():
		n.waitFor(fmt.Sprintf("restored from a backup, unlike %s: restore a majority of the replicas from one backup, or move this one's directory aside to keep their data", n.names(unlike)))
	case len(absent) > 0:
		n.waitForAbsent(absent)
	case founders < n.members.quorum():
		n.waitFor(fmt.Sprintf("only %d of %d replicas were founded, and the others are empty", founders, len(n.members.voters)))
	case named != n.History:
		n.enter(named, nil)
	}
	return true
}
