package simulation

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/consensus"
)

// A follower's answers are held up. They then arrive with a rejection after each, as if later appends had overtaken those.
func TestRejectionsAmongAcknowledgementsCauseOneResend(t *testing.T) {
	eachShard(t, func(w *world, seed uint64) {
		w.runFor(3 * time.Second)
		leader := w.leader()
		follower := w.machines[int(leader.id)%len(w.machines)]
		var answers []consensus.Message
		follower.loses = func(m consensus.Message) bool {
			held := m.Raft.GetType() == raftpb.MsgAppResp && !m.Raft.GetReject()
			if held {
				answers = append(answers, m)
			}
			return held
		}
		w.runFor(time.Second)
		last, resends := leader.process.node.Status().Last.Index, 0
		leader.loses = func(m consensus.Message) bool {
			if m.Raft.GetTo() == follower.member && len(m.Raft.GetEntries()) > 0 {
				resends++
			}
			return false
		}
		answers = answers[:len(answers)/2] // after which it is still behind
		for _, m := range answers {
			leader.process.node.Step(overWire(m)())
			m.Raft.Reject, m.Raft.RejectHint, m.Raft.Index = new(true), m.Raft.Index, &last
			leader.process.node.Step(m)
		}
		if len(answers) == 0 || resends > 3 { // what it had yet to send, a probe, and the rest again
			t.Errorf("seed %d: %d rejections caused %d resends", seed, len(answers), resends)
		}
	})
}
