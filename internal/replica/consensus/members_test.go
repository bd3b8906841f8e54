package consensus

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/roster"
)

// An election gives every peer the benefit of the doubt, and what a dead one last said still stands.
func TestANewLeaderPromotesOnlyALearnerThatHasAnswered(t *testing.T) {
	s := leaderScript(t)
	s.raft.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(uint64(4))})
	s.members.restore(Metadata(Position{}, roster.Of([]uint64{1, 2, 3}, []uint64{4})))
	s.meetPeers()
	promote := roster.Step{Action: roster.Promote, Member: roster.Member{ID: 4}, Expect: s.Status().Roster}
	s.applied = s.last
	s.hear(4, raftpb.MsgHeartbeatResp, s.Term(), 0)
	s.now += 10 * electionTicks
	s.leadershipChanged(true)
	if err := s.ChangeMembers(promote); !strings.Contains(fmt.Sprint(err), "4 has not caught up") {
		t.Fatalf("with the learner silent: %v", err)
	}
	s.now++
	s.hear(4, raftpb.MsgHeartbeatResp, s.Term(), 0)
	must(t, s.ChangeMembers(promote))
}

// Replicas that replay an earlier release's growth must agree with those that start from its snapshot.
func TestAnEarlierLogGivesTheRosterOfItsSnapshot(t *testing.T) {
	m := membership{self: 1}
	m.restore(&raftpb.SnapshotMetadata{Index: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1}}})
	for i, change := range []*raftpb.ConfChange{
		{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(uint64(2))},
		{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(uint64(3))},
		{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(uint64(2))},
	} {
		data, err := proto.Marshal(change)
		must(t, err)
		m.appended([]*raftpb.Entry{{Type: raftpb.EntryConfChange.Enum(), Index: new(uint64(2 + i)), Data: data}})
	}
	saved := &raftpb.SnapshotMetadata{ConfState: &raftpb.ConfState{Voters: []uint64{1, 2}, Learners: []uint64{3}}}
	admit(12, saved) // which must not make it a member, or pass for the removal of 4 to 11
	if got, want := m.latest(), rosterIn(saved); !reflect.DeepEqual(got, want) {
		t.Errorf("the log gives %+v, and the snapshot %+v", got, want)
	}
}

func TestARouterThatCallsARemovedMemberCannotReachItsSuccessor(t *testing.T) {
	m, old := membership{self: 2}, Set(roster.Bit(1))
	if m.list(roster.Of([]uint64{1, 2, 3, 73}, nil).Members); m.withSuccessors(old) != old {
		t.Error("a dead member stands for its successor, though routers know both")
	}
	if m.list(roster.Of([]uint64{2, 3, 73}, nil).Members); m.withSuccessors(old) != old|Set(roster.Bit(73)) {
		t.Errorf("the set is %b", m.withSuccessors(old))
	}
}

func TestAStateHasTheRosterOfItsOwnPlaceAroundAGap(t *testing.T) {
	numbered := func(version uint64) roster.Roster {
		r := roster.Of([]uint64{1, 2, 3}, nil)
		r.Version = version
		return r
	}
	change := func(index uint64) []*raftpb.Entry {
		data, err := proto.Marshal(changeTo(numbered(index)))
		must(t, err)
		return []*raftpb.Entry{{Type: raftpb.EntryConfChange.Enum(), Index: &index, Data: data}}
	}
	m := membership{self: 1}
	m.restore(Metadata(Position{Index: 1}, numbered(1)))
	m.appended(change(3))
	m.appended(change(6)) // which is never committed
	m.leap(5, loggedRoster{numbered(18), 20})
	m.passChanges(change(3))
	m.passChanges(change(8))
	m.pass(15, numbered(12))
	m.appended(change(22))
	for applied, want := range map[uint64]uint64{2: 1, 3: 3, 7: 3, 8: 8, 15: 12, 20: 18, 21: 18, 22: 22} {
		if got := m.ofState(applied); got == nil || got.Version != want {
			t.Errorf("after entry %d it has %+v, want version %d", applied, got, want)
		}
	}
}
