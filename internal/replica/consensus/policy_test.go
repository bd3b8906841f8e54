package consensus

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// A leader takes no write during a handover. Here routers keep complaining of it, and no successor ever stands.
func TestFailingHandoversLeaveTimeForWrites(t *testing.T) {
	s := leaderScript(t)
	const ticks = 20 * cooldownTicks
	var held, heldLately int
	for tick := range ticks {
		s.now++
		for _, from := range s.members.others {
			answer := &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &from, To: &s.id, Term: new(s.Term())}
			s.Step(Message{From: from, Proven: true, Applied: s.applied.Index, Unreached: 1 << s.id, Raft: answer})
		}
		s.policy.tickPolicy()
		if s.sync(); s.policy.handoverTo != 0 {
			held++
			if tick > ticks/2 {
				heldLately++
			}
		}
	}
	if held > ticks/4 || heldLately == 0 {
		t.Errorf("handovers took %d ticks of %d, %d of them in the second half", held, ticks, heldLately)
	}
}

// Every disk has just taken 6 ticks, and one now takes 16 for two syncs. That is slow only if the others get on meanwhile.
func TestPeersThatOnlyWaitDoNotMakeAReplicaLookSlow(t *testing.T) {
	for headway, want := range map[uint64]Illness{0: "", 1: SlowDisk} {
		s := leaderScript(t)
		quick, slow := s.members.others[0], s.members.others[1]
		for _, id := range s.members.voters {
			s.examiner.chartOf(id).peak = 6
		}
		for wait := 1; wait <= 16; wait++ {
			s.now++
			for from, m := range map[uint64]Message{quick: {Applied: headway * uint64(wait)}, slow: {DiskTicks: wait}} {
				m.From, m.Proven, m.Applied = from, true, s.applied.Index+m.Applied
				m.Raft = &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &from, To: &s.id, Term: new(s.Term())}
				s.Step(m)
			}
			s.examiner.examine()
		}
		if got := s.examiner.chartOf(slow).illness; got != want {
			t.Errorf("while its peer applies %d entries a tick, its illness is %q", headway, got)
		}
	}
}
