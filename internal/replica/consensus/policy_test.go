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
		for _, from := range s.others {
			answer := &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &from, To: &s.id, Term: new(s.Term())}
			s.Step(Message{From: from, Proven: true, Applied: s.applied.Index, Unreached: 1 << s.id, Raft: answer})
		}
		s.tickPolicy()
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
