package consensus

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// A recorder keeps a Node's messages and disk jobs.
type recorder struct {
	sent    []*raftpb.Message
	jobs    []DiskJob
	entries []*raftpb.Entry // given to the state
	applies []ApplyJob
}

func (r *recorder) Send(_ uint64, m Message)   { r.sent = append(r.sent, m.Raft) }
func (r *recorder) Persist(job DiskJob)        { r.jobs = append(r.jobs, job) }
func (*recorder) SendSnapshot(uint64, Message) {}

func (r *recorder) Apply(job ApplyJob) {
	r.entries, r.applies = append(r.entries, job.Entries...), append(r.applies, job)
}

// newLeader returns replica 1 of three, elected by replica 2.
func newLeader(t *testing.T, r *recorder) *Node {
	log := newProvenLog(t)
	n := newNode(t, log, r)
	grants := map[raftpb.MessageType]raftpb.MessageType{raftpb.MsgPreVote: raftpb.MsgPreVoteResp, raftpb.MsgVote: raftpb.MsgVoteResp}
	for n.Status().Leader != 1 {
		if n.Tick(); n.now > 10*electionTicks {
			t.Fatal("it is not elected")
		}
		sent, jobs := r.sent, r.jobs
		*r = recorder{}
		must(t, Write(log, jobs))
		n.Persisted(jobs...)
		for _, m := range sent {
			if grant, ok := grants[m.GetType()]; ok && m.GetTo() == 2 {
				n.Step(Message{From: 2, Proven: true, Raft: &raftpb.Message{Type: &grant, From: m.To, To: m.From, Term: m.Term}})
			}
		}
	}
	return n
}

func TestABacklogOfHeartbeatsGetsOneProbe(t *testing.T) {
	r := &recorder{}
	n := newLeader(t, r)
	answer := &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(3)), To: new(uint64(1)), Term: new(n.Term())}
	for beat := range 3 {
		r.sent = nil
		for range 500 {
			n.Step(Message{From: 3, Proven: true, Raft: answer})
		}
		if len(r.sent) != 1 || r.sent[0].GetType() != raftpb.MsgApp {
			t.Errorf("in beat %d it sent %d messages, want one append", beat, len(r.sent))
		}
		for range heartbeatTicks {
			n.Tick()
		}
	}
}
