package consensus

import (
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// An election gives every peer the benefit of the doubt, and what a dead one last said still stands.
func TestANewLeaderPromotesOnlyALearnerThatHasAnswered(t *testing.T) {
	s := leaderScript(t)
	s.setConf(s.raft.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(uint64(4))}), s.confAt)
	s.applied = s.last
	s.hear(4, raftpb.MsgHeartbeatResp, s.Term(), 0)
	s.now += 10 * electionTicks
	s.leadershipChanged(true)
	if step := s.ChangeMembers(); !strings.Contains(step, "waiting for 4") {
		t.Fatalf("with the learner silent: %q", step)
	}
	s.now++
	s.hear(4, raftpb.MsgHeartbeatResp, s.Term(), 0)
	if step := s.ChangeMembers(); step != "making 4 a voter" {
		t.Errorf("once it has answered: %q", step)
	}
}
