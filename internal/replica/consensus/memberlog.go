package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/roster"
)

// How rosters are stored. An entry that changes the members has the whole new roster as its context.
// A snapshot's metadata has it in a field that the Raft library does not know, and passes on.
const rosterField protowire.Number = 1000

func isChange(e *raftpb.Entry) bool { return e.GetType() == raftpb.EntryConfChange }

func changeTo(r roster.Roster) *raftpb.ConfChange {
	return &raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), Context: r.Append(nil)}
}

// rosterAfter returns the roster that an entry leaves. One of log format 4 or earlier adds or promotes a single ID.
func rosterAfter(before roster.Roster, e *raftpb.Entry) roster.Roster {
	change := &raftpb.ConfChange{}
	if err := proto.Unmarshal(e.GetData(), change); err != nil {
		panic(fmt.Sprintf("consensus: entry %d is no change of members: %v", e.GetIndex(), err))
	}
	switch voters, learners := before.In(roster.Voter), before.In(roster.Learner); {
	case len(change.GetContext()) > 0:
		return mustParse(change.GetContext())
	case change.GetType() == raftpb.ConfChangeAddLearnerNode:
		return roster.Of(voters, append(learners, change.GetNodeId()))
	default:
		return roster.Of(append(voters, change.GetNodeId()), learners)
	}
}

// mustParse is for bytes that a checksum has covered.
func mustParse(b []byte) roster.Roster {
	r, err := roster.Parse(b)
	if err != nil {
		panic(fmt.Sprintf("consensus: a stored roster is malformed: %v", err))
	}
	return r
}

// Metadata describes a snapshot of the state at a position, where the group has a roster.
func Metadata(at Position, r roster.Roster) *raftpb.SnapshotMetadata {
	conf := &raftpb.ConfState{Voters: r.In(roster.Voter), Learners: r.In(roster.Learner, roster.Leaver)}
	meta := &raftpb.SnapshotMetadata{Index: &at.Index, Term: &at.Term, ConfState: conf}
	setRoster(meta, r)
	return meta
}

func setRoster(meta *raftpb.SnapshotMetadata, r roster.Roster) {
	meta.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, rosterField, protowire.BytesType), r.Append(nil)))
}

func rosterIn(meta *raftpb.SnapshotMetadata) roster.Roster {
	unknown := meta.ProtoReflect().GetUnknown()
	if field, _, n := protowire.ConsumeTag(unknown); n > 0 && field == rosterField {
		encoded, _ := protowire.ConsumeBytes(unknown[n:])
		return mustParse(encoded)
	}
	return roster.Of(meta.GetConfState().GetVoters(), meta.GetConfState().GetLearners())
}

// admit lets Raft take a snapshot that is older than a replica's own joining. The entries that follow it make the same change.
func admit(id uint64, meta *raftpb.SnapshotMetadata) {
	if conf := meta.GetConfState(); conf != nil && !slices.Contains(conf.GetVoters(), id) && !slices.Contains(conf.GetLearners(), id) {
		setRoster(meta, rosterIn(meta))
		conf.Learners = append(conf.Learners, id)
	}
}

// raftChanges returns the library's steps from one roster to another. Votes are given first, so that some member always has one.
func raftChanges(from, to roster.Roster) (changes []*raftpb.ConfChange) {
	each := func(kind raftpb.ConfChangeType, ids []uint64) {
		for _, id := range ids {
			if from.Member(id).Role != to.Member(id).Role {
				changes = append(changes, &raftpb.ConfChange{Type: kind.Enum(), NodeId: &id})
			}
		}
	}
	each(raftpb.ConfChangeAddNode, to.In(roster.Voter))
	each(raftpb.ConfChangeAddLearnerNode, to.In(roster.Learner, roster.Leaver))
	each(raftpb.ConfChangeRemoveNode, slices.DeleteFunc(roster.IDs(from.Members), func(id uint64) bool { return !to.Removed(id) }))
	return changes
}

// changesIn returns the changes of members among a log's entries [lo, hi).
func changesIn(log Log, lo, hi uint64) (changes []*raftpb.Entry, err error) {
	for ; lo < hi; lo += outlineEntries {
		outline, err := log.Outline(lo, min(hi, lo+outlineEntries))
		if err != nil {
			return nil, err
		}
		for _, e := range outline {
			if !isChange(e) {
				continue
			}
			whole, err := log.Entries(e.GetIndex(), e.GetIndex()+1, maxMessageBytes)
			if err != nil {
				return nil, err
			}
			changes = append(changes, whole...)
		}
	}
	return changes, nil
}

// splitChanges returns entries with each change of members blanked, and the changes.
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
