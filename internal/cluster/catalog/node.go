package catalog

import (
	"math/rand/v2"
	"time"
)

const (
	voterBeat = 500 * time.Millisecond
	otherBeat = 2 * time.Second
	// LeaderLife is how long a leader counts as one after a quorum has backed it. Voters ignore others for as long.
	LeaderLife = 2500 * time.Millisecond
	// A voter tries to lead after this long without a leader, and up to a second more.
	electionWait = 3 * time.Second

	// recoveryJump takes a rebuilt catalog past any revision that the lost disks can have held.
	recoveryJump = 1 << 24
)

// A Node is one machine's part in the catalog. Times are since any fixed moment. It is not safe for concurrent use.
type Node struct {
	self     string
	machines []string // to which it sends when it leads
	disk     Disk
	rand     *rand.Rand

	leader      string // another machine
	leaderHeard time.Duration
	standAt     time.Duration // when it tries to lead, if it hears of nobody
	campaign    *campaign     // nil unless it leads or tries to
	outbid      uint64        // the highest term that it has lost to
}

// NewNode returns a machine's node. proven says that, for all the machine knows, disk is the last that it stored.
func NewNode(disk Disk, proven bool, dice *rand.Rand) *Node {
	disk.start(proven, dice)
	return &Node{disk: disk, rand: dice}
}

// Place gives the node its machine's name, and those of all machines, as the committed state's file has them.
func (n *Node) Place(self string, machines []string) { n.self, n.machines = self, machines }

// Disk returns what must be stored.
func (n *Node) Disk() Disk { return n.disk }

// State returns the latest revision that is known to be committed, or else the one that the machine began with.
func (n *Node) State() *State { return n.disk.Committed }

// Leader returns the machine that has lately been heard to lead, or "".
func (n *Node) Leader(now time.Duration) string {
	life := LeaderLife
	if _, votes := n.State().Voter(n.self); !votes {
		life += otherBeat
	}
	switch {
	case n.Leads(now):
		return n.self
	case now-n.leaderHeard < life:
		return n.leader
	}
	return ""
}

// Learn takes a committed state, if it is a later one of the machine's lineage.
func (n *Node) Learn(s *State) {
	if n.IsKin(s.Lineage.ID) && s.Revision > n.State().Revision {
		if n.disk.wentBack(s) {
			n.disk.redraw(nil, false, n.rand)
			n.disk.Founding = 0
		}
		n.replace(s)
	}
}

// IsKin reports whether a lineage is the machine's, or one whose founding it has voted for.
func (n *Node) IsKin(lineage uint64) bool {
	return lineage == n.State().Lineage.ID || n.disk.Accepted != nil && lineage == n.disk.Accepted.State.Lineage.ID
}

// Join is Learn, but leaves the machine's lineage for the state's if that is another.
func (n *Node) Join(now time.Duration, s *State) {
	if n.Learn(s); s.Lineage.ID != n.State().Lineage.ID {
		n.replace(s)
		n.standDown(now)
	}
}

func (n *Node) replace(s *State) {
	if old := n.State(); old.Revision == 0 {
		n.disk.Founding = old.Lineage.ID
	} else if old.Lineage.ID != s.Lineage.ID {
		n.disk.Founding = 0
	}
	n.disk.Committed, n.disk.Accepted = s, nil
	n.disk.Writes++
	if n.campaign != nil {
		n.campaign.proposed, n.campaign.promises = nil, map[string]promise{}
	}
}

// Vouch takes an operator's word that the disk is not an older copy.
func (n *Node) Vouch() {
	if !n.disk.Vouched {
		n.disk.Vouched = true
		n.disk.Writes++
	}
}

// Latest returns the last state that the machine has, even if that may not be committed.
func (n *Node) Latest() *State {
	if n.disk.Accepted != nil {
		return n.disk.Accepted.State
	}
	return n.State()
}

// Recover makes this machine the only voter, with a state that is made from Latest. It loses any later revision.
func (n *Node) Recover(now time.Duration, from *State) {
	next := from.Next()
	if n.Latest().Revision == 0 {
		next.Lineage.ID = n.rand.Uint64() | 1
	}
	next.Revision += recoveryJump + n.rand.Uint64N(recoveryJump) // of two recoveries, one wins
	next.Voters, next.FileRevision = []Voter{{n.self, n.disk.Token}}, next.Revision
	if next.Operation.Running() {
		next.Operation.Ended, next.Operation.Failure = true, "the catalog was rebuilt"
	}
	n.replace(next)
	n.campaign, n.standAt = nil, now
}

// StandBack keeps the machine from trying to lead until a time.
func (n *Node) StandBack(until time.Duration) { n.campaign, n.standAt = nil, until }

func (n *Node) standDown(now time.Duration) {
	n.StandBack(now + electionWait + time.Duration(n.rand.Int64N(int64(time.Second))))
}
