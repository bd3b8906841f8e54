package consensus

import (
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// A learner is made a voter once it is within this many entries of the leader.
const caughtUpEntries = 256

// membership is who belongs to the shard. The log decides that; the
// configuration only says whom ChangeMembers should bring in.
type membership struct {
	configured []uint64
	conf       *raftpb.ConfState
	confAt     uint64 // conf holds from this index on
	changeAt   uint64 // the log has no change after this index
	proposedAt uint64 // the index of the last change that this replica proposed in this term

	voters []uint64 // ascending; those configured, while the log is empty
	others []uint64 // ascending; every other replica that is a member or configured as one
}

func (n *Node) setConf(conf *raftpb.ConfState, index uint64) {
	n.conf, n.confAt = conf, index
	if n.voters = slices.Sorted(slices.Values(conf.GetVoters())); len(n.voters) == 0 {
		n.voters = n.configured
	}
	all := slices.Concat(n.configured, n.voters, conf.GetLearners())
	slices.Sort(all)
	n.others = slices.DeleteFunc(slices.Compact(all), func(id uint64) bool { return id == n.id })
	for _, id := range n.others {
		if n.peers[id] == nil {
			n.peers[id] = &peer{heardAt: -maxTimeoutTicks}
		}
	}
}

func (n *Node) names(ids []uint64) string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = n.name(id)
	}
	return strings.Join(names, ", ")
}

// Voters returns the replicas that have a vote, as far as this one has applied the log. The caller must not change them.
func (n *Node) Voters() []uint64 { return n.voters }

func (n *Node) quorum() int { return len(n.voters)/2 + 1 }

// changingMembers reports whether this leader waits for a change that it proposed.
// It proposes nothing else meanwhile, so every later entry travels with a commit index
// past the change. A replica therefore learns that it is a voter no later than it
// stores an entry whose commit rests on it.
func (n *Node) changingMembers() bool { return n.applied.Index < n.proposedAt }

func isChange(e *raftpb.Entry) bool { return e.GetType() == raftpb.EntryConfChange }

// membersMayChange notes that the log up to an index may name other members.
func (n *Node) membersMayChange(index uint64) {
	n.changeAt = max(n.changeAt, index)
	clear(n.sealing.kept)
}

// membersSettled reports whether nothing in this log has begun a change of members.
func (n *Node) membersSettled() bool {
	return n.applied.Index >= n.changeAt && len(n.conf.GetLearners()) == 0
}

// knowsItIsNoVoter reports whether no commit can have rested on this replica's log.
func (n *Node) knowsItIsNoVoter() bool {
	return n.applied.Index >= n.commit && !slices.Contains(n.voters, n.id)
}

// Conf returns the membership to store with a snapshot of the state as last
// Applied. It returns nil while a newer snapshot is being installed.
func (n *Node) Conf() *raftpb.ConfState {
	if n.applied.Index < n.confAt {
		return nil
	}
	return n.conf
}

// splitChanges returns entries with each membership change blanked, and the changes.
func splitChanges(entries []*raftpb.Entry) (forState, changes []*raftpb.Entry) {
	forState = entries
	for i, e := range entries {
		if !isChange(e) {
			continue
		}
		if changes == nil {
			forState = slices.Clone(entries)
		}
		forState[i], changes = &raftpb.Entry{Term: e.Term, Index: e.Index}, append(changes, e)
	}
	return forState, changes
}

func (n *Node) applyChange(e *raftpb.Entry) {
	if e.GetIndex() <= n.confAt {
		return // a snapshot has overtaken it
	}
	change := &raftpb.ConfChange{}
	if err := proto.Unmarshal(e.GetData(), change); err != nil {
		panic(fmt.Sprintf("consensus: committed entry %d is no membership change: %v", e.GetIndex(), err))
	}
	n.setConf(n.raft.ApplyConfChange(change), e.GetIndex())
	n.log.Info("the members changed", "voters", n.names(n.voters), "learners", n.names(n.conf.GetLearners()))
}

// admitSelf lets Raft take a snapshot that is older than this replica's own joining.
// The entries that follow it make the same change.
func (n *Node) admitSelf(m *raftpb.Message) {
	conf := m.GetSnapshot().GetMetadata().GetConfState()
	if conf != nil && !slices.Contains(conf.GetVoters(), n.id) && !slices.Contains(conf.GetLearners(), n.id) {
		conf.Learners = append(conf.Learners, n.id)
	}
}

// ChangeMembers takes one step towards making every configured replica a
// voter. It returns "" once they all are, and otherwise what it waits
// for. A newcomer is a learner, with no vote, until it is proven and has caught up.
func (n *Node) ChangeMembers() (waiting string) {
	if n.changingMembers() {
		return "committing a change"
	}
	if !n.Accepting() {
		return "this replica does not lead"
	}
	learners := n.conf.GetLearners()
	for _, id := range n.configured {
		if !slices.Contains(n.voters, id) && !slices.Contains(learners, id) {
			return n.proposeChange(raftpb.ConfChangeAddLearnerNode, id, "adding %s as a learner")
		}
	}
	if len(learners) == 0 {
		return ""
	}
	id := learners[0]
	// At an election every peer is taken to have been heard, even a dead one.
	if p := n.peers[id]; !n.isFit(id) || p.heardAt <= n.election.electedAt || p.applied+caughtUpEntries < n.applied.Index {
		return fmt.Sprintf("waiting for %s to catch up", n.name(id))
	}
	return n.proposeChange(raftpb.ConfChangeAddNode, id, "making %s a voter")
}

// enfranchiseAll lets a learner's log lead, once an operator has chosen it. No leader is left to
// finish the growth, so it appends and commits the entries that one would have, as if one had sent them.
func (n *Node) enfranchiseAll() {
	term, last := n.term+1, n.last
	m := &raftpb.Message{Type: raftpb.MsgApp.Enum(), From: new(n.voters[0]), To: new(n.id), Term: &term, LogTerm: &last.Term, Index: &last.Index}
	for _, id := range n.configured {
		if !slices.Contains(n.voters, id) {
			data, _ := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &id}) // any two numbers marshal
			m.Commit = new(last.Index + uint64(len(m.Entries)) + 1)
			m.Entries = append(m.Entries, &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Term: &term, Index: m.Commit, Data: data})
		}
	}
	n.stepLibrary(m)
	n.flush()
}

// isFit reports whether a peer is proven and is answering.
func (n *Node) isFit(id uint64) bool {
	p := n.peers[id]
	return p != nil && p.proven && n.now-p.heardAt <= 2*heartbeatTicks
}

func (n *Node) proposeChange(kind raftpb.ConfChangeType, id uint64, doing string) string {
	if err := n.raft.ProposeConfChange(&raftpb.ConfChange{Type: kind.Enum(), NodeId: &id}); err != nil {
		return err.Error()
	}
	n.flush()
	n.proposedAt = n.last.Index
	return fmt.Sprintf(doing, n.name(id))
}

// replayingGrowth reports whether entries that are being replayed may yet name more voters.
func (n *Node) replayingGrowth() bool {
	return n.applied.Index < n.health.readableAt && len(n.voters) <= len(n.others)
}
