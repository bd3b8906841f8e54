package consensus

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/roster"
)

// The members change by one step at a time (see roster.Next), so the quorums of two rosters in a row overlap.
// A disk that is distrusted needs more than Raft does, since tally.go must know whom to wait for. Two rules give that:
//
//   - A leader proposes nothing while a change is under way. So every later entry travels with a commit index past
//     the change, and a replica knows the new roster no later than it stores an entry whose commit rests on that.
//   - A voter is demoted before it is removed. The removal is thus committed by the remaining voters alone. Most of them
//     then hold all that the leaver ever helped to commit, and would refuse it their vote.
//
// journal/members-that-are-never-reused.md has the whole argument.

// A learner has caught up once it is within this many entries of the leader.
const caughtUpEntries = 256

// nobody sends the messages that a Node makes up in a leader's name. The ID has no seat.
const nobody uint64 = 1 << 62

// changes is a leader's progress with changes of members in its term.
type changes struct {
	proposedAt uint64 // the index of the last change that it proposed
	settlesAt  uint64 // that of an entry which it proposed after applying that, or 0
}

// changingMembers reports whether this leader waits for a change that it proposed.
func (n *Node) changingMembers() bool { return n.applied.Index < n.changes.proposedAt }

// Roster returns the members as of the state that was last Applied. It returns nil while a newer snapshot is being installed.
func (v *view) Roster() *roster.Roster { return v.members.ofState(v.applied.Index) }

// Peers returns the replicas that the Node talks to, and has an address for.
func (v *view) Peers() []roster.Member {
	return slices.DeleteFunc(v.members.peers(), func(m roster.Member) bool { return m.Address == "" })
}

// PeerEdits rises whenever Peers may have changed.
func (v *view) PeerEdits() int { return v.members.edits }

// List tells the Node what a later cluster file says.
func (n *Node) List(members []roster.Member, placement Placement) {
	n.members.list(members)
	n.policy.Placement = placement
	n.meetPeers()
}

// meetPeers must follow each edit of the membership. A peer's record stays when it leaves.
func (n *Node) meetPeers() {
	for _, id := range n.members.others {
		if n.peers[id] == nil {
			n.peers[id] = &peer{heardAt: -maxTimeoutTicks}
		}
	}
}

func (n *Node) applyChange(e *raftpb.Entry) {
	for _, change := range n.members.activate(e.GetIndex()) {
		n.raft.ApplyConfChange(change)
		n.log.Info("the members changed", "replica", n.name(change.GetNodeId()), "member", change.GetNodeId(), "role", n.members.active.Member(change.GetNodeId()).Role)
	}
}

// Members returns a leader's account of its group. Like any read, it is current only after Read. Only those present at CallRoll can be well.
// If nothing has yet told the voters that the roster is committed, it proposes an empty entry that does.
func (n *Node) Members(present Set) (roster.Report, error) {
	if !n.Accepting() {
		return roster.Report{}, ErrNotServing
	}
	if n.changes.settlesAt == 0 {
		var err error
		if n.changes.settlesAt, err = n.Propose(nil); err != nil {
			return roster.Report{}, err
		}
	}
	report := roster.Report{
		Roster: n.members.active.Placed(n.members.listed), History: n.Name(), Leader: n.id,
		Health: map[uint64]roster.Health{}, Settled: n.commit >= n.changes.settlesAt,
	}
	for _, m := range report.Members {
		switch p := n.peers[m.ID]; {
		case m.ID == n.id:
			report.Health[m.ID] = roster.Well
		case !n.isHeard(m.ID):
		case !present.Has(m.ID), p.behindGap, m.Role == roster.Voter && n.examiner.chartOf(m.ID).illness != "", m.Role != roster.Voter && (!n.isFit(m.ID) || p.applied+caughtUpEntries < n.applied.Index || p.applied < n.members.active.index):
			report.Health[m.ID] = roster.Behind
		default:
			report.Health[m.ID] = roster.Well
		}
	}
	return report, nil
}

// ChangeMembers begins to carry out an order. A later call of Members shows whether it took effect.
func (n *Node) ChangeMembers(step roster.Step) error {
	now, err := n.Members(^Set(0)) // the order rests on a roll
	if err != nil {
		return err
	}
	next, err := now.After(step)
	switch id := step.Member.ID; {
	case err != nil:
		return err
	case step.Action == roster.HandOver && n.Handover(id, "this replica is leaving"):
		return nil
	case step.Action == roster.HandOver, step.Action == roster.Promote && now.Health[id] != roster.Well:
		return fmt.Errorf("%s has not caught up", n.name(id))
	case step.Action == roster.Demote && id == n.id:
		return errors.New("the leader must hand over before it gives up its vote")
	case step.Action == roster.Demote && slices.ContainsFunc(n.members.voters, func(v uint64) bool { return v != id && now.Health[v] == roster.Behind && n.peers[v].behindGap }):
		return errors.New("a voter is still fetching entries that it missed")
	}
	if err := n.raft.ProposeConfChange(changeTo(next)); err != nil {
		return err
	}
	n.flush()
	n.changes = changes{proposedAt: n.last.Index}
	return nil
}

// learnCommit lets a replica with no leader commit a change of members, if a peer has applied an entry of its log from there on.
// A leaver may be alone in knowing that it has lost its vote. It would not stand for election, and with
// a longer log it would refuse the vote that the others still think they need.
func (n *Node) learnCommit(applied Position) {
	if n.leader == 0 && n.applied.Index >= n.members.active.index && n.members.at(applied.Index).Version != n.members.at(n.commit).Version {
		n.commitWithoutLeader(applied)
	}
}

// commitWithoutLeader commits an entry that a peer has applied, if the log has it.
func (n *Node) commitWithoutLeader(applied Position) {
	if n.leader != 0 || !n.Joined() || applied.Index <= n.commit || applied.Index > n.syncedIndex() {
		return
	}
	if term, err := n.storage.Term(applied.Index); err == nil && term == applied.Term {
		n.stepLibrary(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(nobody), To: new(n.id), Term: new(n.term), Commit: &applied.Index})
		_ = n.raft.ForgetLeader() // never fails on a follower
		n.flush()
	}
}

// forceMembers makes the listed replicas the voters, once an operator has chosen this log. Its own may be long gone.
// No leader is left, so it appends and commits the entry that one would have, as if one had sent it.
func (n *Node) forceMembers() {
	forced, needed := n.members.forced()
	if !needed {
		return
	}
	term, last := n.term+1, n.last
	data, _ := proto.Marshal(changeTo(forced)) // any bytes marshal
	entry := &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Term: &term, Index: new(last.Index + 1), Data: data}
	n.stepLibrary(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(nobody), To: new(n.id), Term: &term,
		LogTerm: &last.Term, Index: &last.Index, Entries: []*raftpb.Entry{entry}, Commit: entry.Index,
	})
	n.flush()
}
