package catalog

import (
	"cmp"
	"slices"
	"time"
)

// Invariant: within a lineage, all committed states with one revision are equal. So a machine may take a later one from anybody.
//
// Each revision is one decree of Paxos, whose acceptors are the voters of the revision before. Every message asks
// for a promise, so the one that tells of a commit also prepares the next revision. There is no log, since a state is whole.
//
// Paxos needs acceptors that forget nothing. So a seat names a disk by a token, and a machine that cannot prove that
// its disk is the one that it last wrote draws a new token. It counts again once a revision has seated that.
// A quorum is most seats with their tokens, or all seats' machines, of which fewer than a majority have lost their disks.
// Two quorums of the first kind share a disk that forgot nothing. One of the second kind contains
// any other, so it errs only if a majority has gone back to older disks, which no shard survives either.

// A Ballot numbers one machine's attempt to lead.
type Ballot struct {
	Term uint64 `json:"term"`
	Draw uint64 `json:"draw"`
}

func (b Ballot) compare(other Ballot) int {
	return cmp.Or(cmp.Compare(b.Term, other.Term), cmp.Compare(b.Draw, other.Draw))
}

// A Proposal is a state that a voter has accepted, and may or may not be committed.
type Proposal struct {
	Ballot Ballot `json:"ballot"`
	State  *State `json:"state"`
}

// A Disk is what a machine must have stored before it sends a Reply.
type Disk struct {
	Writes    uint64    `json:"writes"` // rises with each change
	Token     uint64    `json:"token"`
	Former    []uint64  `json:"former,omitempty"`   // the tokens of earlier starts
	Vouched   bool      `json:"vouched,omitempty"`  // an operator or the witness says that those still hold
	Founding  uint64    `json:"founding,omitempty"` // the lineage's ID in the founder's state that it began with
	Promised  Ballot    `json:"promised"`
	Committed *State    `json:"committed"`          // or a founder's state, or an empty one
	Accepted  *Proposal `json:"accepted,omitempty"` // for the next revision
}

// A Message goes from a machine that leads, or would, to each machine of the cluster, itself included.
type Message struct {
	Lineage  uint64 `json:"lineage"`
	From     string `json:"from"`
	To       string `json:"to"`
	Ballot   Ballot `json:"ballot"`
	Leads    bool   `json:"leads,omitempty"`
	Revision uint64 `json:"revision"`

	Committed *State `json:"committed,omitempty"` // if the receiver is known to lack it
	Proposed  *State `json:"proposed,omitempty"`

	// Unfit is the receiver's word that the sender should not lead. It gets no vote, but is followed if it has a quorum all the same.
	// That costs no quorum, since a voter that withholds its vote can lead instead.
	Unfit bool `json:"-"`

	sent time.Duration
}

// A Standing is how a machine's disk relates to its seat.
type Standing string

// A machine with neither has no seat, or has lost its disk.
const (
	Seated   Standing = "seated"
	Rebooted Standing = "rebooted" // it has the seat's disk, or an older copy of that
)

// A Reply answers a Message.
type Reply struct {
	Stranger  bool      `json:"stranger,omitempty"` // it is of another lineage, and says no more
	Empty     bool      `json:"empty,omitempty"`    // but whether its directory is new
	Revision  uint64    `json:"revision"`
	Committed *State    `json:"committed,omitempty"` // if the sender lacks it
	Promised  Ballot    `json:"promised,omitzero"`
	Accepted  *Proposal `json:"accepted,omitempty"` // with no State if it is of the message's ballot
	Token     uint64    `json:"token"`
	Standing  Standing  `json:"standing,omitempty"`
}

// Answer takes a message that is meant for this machine.
func (n *Node) Answer(now time.Duration, m Message) Reply {
	d := &n.disk
	if !n.IsKin(m.Lineage) {
		return Reply{Stranger: true, Empty: d.Committed.File == ""}
	}
	if m.Committed != nil {
		n.Learn(m.Committed)
	}
	reply := Reply{Revision: d.Committed.Revision, Token: d.Token}
	if m.To != n.self && m.Committed == nil && reply.Revision == m.Revision { // it has the address that another once had
		return Reply{Stranger: true}
	}
	if reply.Revision > m.Revision {
		reply.Committed = d.Committed
	}
	if reply.Revision != m.Revision {
		return reply
	}
	if m.Leads && m.From != n.self && !n.Leads(now) {
		n.leader, n.leaderHeard = m.From, now
		n.standDown(now)
	}
	seat, votes := d.Committed.Voter(m.To)
	if !votes || m.To != n.self || m.Unfit {
		return reply
	}
	// To ignore challengers while a leader is heard keeps one that is cut off from unseating it.
	if leader := n.Leader(now); m.Ballot.compare(d.Promised) >= 0 && (leader == "" || leader == m.From) {
		n.vote(now, m)
	}
	reply.Promised, reply.Accepted, reply.Standing = d.Promised, d.Accepted, d.standing(seat)
	if d.Accepted != nil && d.Accepted.Ballot == m.Ballot {
		reply.Accepted = &Proposal{Ballot: m.Ballot}
	}
	return reply
}

func (n *Node) vote(now time.Duration, m Message) {
	d := &n.disk
	if d.Promised != m.Ballot {
		d.Promised = m.Ballot
		d.Writes++
	}
	if m.Proposed != nil && (d.Accepted == nil || d.Accepted.Ballot != m.Ballot) {
		d.Accepted = &Proposal{m.Ballot, m.Proposed}
		d.Writes++
	}
	if m.From != n.self {
		n.standDown(now)
	}
}

// Standing returns how the machine's disk relates to its seat.
func (n *Node) Standing() Standing {
	seat, _ := n.State().Voter(n.self)
	return n.disk.standing(seat)
}

func (d *Disk) standing(seat Voter) Standing {
	// A founder's seat is for its first token. One that came too late for the first revision keeps it so, until another names its token.
	late := seat.Token == 0
	founder := d.Committed.Revision == 0 || late && d.Founding != 0 && d.Founding == d.Committed.Founding
	switch former := slices.Contains(d.Former, seat.Token); {
	case seat.Token == d.Token, founder && len(d.Former) == 0, d.Vouched && (former || founder):
		return Seated
	case former, late && founder:
		return Rebooted
	case seat.Token == 0 && d.Committed.Founding == 0: // nobody has had its vote
		return Rebooted
	}
	return ""
}

// isQuorum reports whether the voters that have answered, each with a standing, can decide.
func isQuorum(voters []Voter, answer func(machine string) (Standing, bool)) bool {
	var answered, seated, lost int
	for _, v := range voters {
		standing, ok := answer(v.Machine)
		if !ok {
			continue
		}
		switch answered++; standing {
		case Seated:
			seated++
		case Rebooted:
		default:
			lost++
		}
	}
	return 2*seated > len(voters) || answered == len(voters) && 2*lost <= len(voters)
}
