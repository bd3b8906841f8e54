package consensus

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/cluster/roster"
)

// An applyRecorder keeps the jobs for the state whole.
type applyRecorder struct {
	*recorder
	applyJobs []ApplyJob
}

func (r *applyRecorder) Apply(job ApplyJob) { r.applyJobs = append(r.applyJobs, job) }

func TestAReadOutlastsTheLastPeer(t *testing.T) {
	s := leaderScript(t)
	state := &applyRecorder{recorder: s.recorder}
	s.out = state
	commitAll := func() { // the peers acknowledge entries, and answer no heartbeat
		s.sync()
		s.hear(2, raftpb.MsgAppResp, s.Term(), s.last.Index)
		s.hear(3, raftpb.MsgAppResp, s.Term(), s.last.Index)
		for len(state.applyJobs) > 0 {
			job := state.applyJobs[0]
			state.applyJobs = state.applyJobs[1:]
			last := job.Entries[len(job.Entries)-1]
			s.Applied(job, Position{Term: last.GetTerm(), Index: last.GetIndex()})
		}
	}
	commitAll()
	answered := false
	s.Read(func(ok bool) { answered = ok })
	for _, id := range []uint64{3, 2} {
		for _, action := range []roster.Action{roster.Demote, roster.Remove} {
			_, err := s.Members(0)
			must(t, err)
			commitAll()
			must(t, s.ChangeMembers(roster.Step{Action: action, Member: s.members.active.Member(id), Expect: s.Status().Roster}))
			commitAll()
		}
	}
	if !answered {
		t.Error("the leader is alone, and the read still waits for a quorum")
	}
}
