package consensus

import (
	"io"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/wal"
)

// These scripts pin what a Node takes for granted about the Raft library, beyond what that documents.
// Run them first after upgrading it.

// A script plays replica 1's peers and its disk.
type script struct {
	*testing.T
	*recorder
	*Node
}

func leaderScript(t *testing.T) script {
	r := &recorder{}
	s := script{t, r, newLeader(t, r)}
	s.sync()
	s.sent = nil
	return s
}

func (s script) sync() {
	for len(s.jobs) > 0 {
		jobs := s.jobs
		s.jobs = nil
		must(s.T, Write(s.storage.Log, jobs))
		s.Persisted(jobs...)
	}
}

func (s script) hear(from uint64, kind raftpb.MessageType, term, index uint64) {
	s.Step(Message{From: from, Proven: true, Raft: &raftpb.Message{Type: &kind, From: &from, To: new(uint64(1)), Term: &term, Index: &index}})
}

// expect checks the library's own state, and the kinds of Raft message that were sent since the last check.
func (s script) expect(role raft.StateType, term, vote uint64, sent ...raftpb.MessageType) {
	s.Helper()
	s.sync()
	var kinds []raftpb.MessageType
	for _, m := range s.sent {
		if m != nil {
			kinds = append(kinds, m.GetType())
		}
	}
	s.sent = nil
	if got := s.raft.BasicStatus(); got.RaftState != role || got.GetTerm() != term || got.GetVote() != vote || !slices.Equal(kinds, sent) {
		s.Errorf("it is %v in term %d with vote %d, and sent %v; want %v, %d, %d and %v", got.RaftState, got.GetTerm(), got.GetVote(), kinds, role, term, vote, sent)
	}
}

// The library is never ticked. The messages that it would make for itself are stepped in, from a sender that it takes for local.
func TestTheLibraryTakesOurTimersAsItsOwn(t *testing.T) {
	s := leaderScript(t)
	term := s.Term()
	s.stepLocal(raftpb.MsgBeat, 0)
	s.expect(raft.StateLeader, term, 1, raftpb.MsgHeartbeat, raftpb.MsgHeartbeat)

	// Stepping down works although both followers are active, and keeps the term and the vote.
	s.hear(2, raftpb.MsgAppResp, term, s.last.Index)
	s.hear(3, raftpb.MsgAppResp, term, s.last.Index)
	s.sent = nil
	s.stepDown()
	s.expect(raft.StateFollower, term, 1)

	// A campaign begins with a pre-vote, which changes nothing. A handover to itself skips that.
	s.stepLocal(raftpb.MsgHup, 0)
	s.expect(raft.StatePreCandidate, term, 1, raftpb.MsgPreVote, raftpb.MsgPreVote)
	s.raiseTerm(term + 5)
	s.expect(raft.StateFollower, term+5, 0)
	s.stepLocal(raftpb.MsgTimeoutNow, 0)
	s.expect(raft.StateCandidate, term+6, 1, raftpb.MsgVote, raftpb.MsgVote)
}

// With no ticks, the library refuses votes for as long as it knows a leader. Forgetting that leader is all that frees them.
func TestTheLibraryVotesOnlyOnceItHasForgottenItsLeader(t *testing.T) {
	s := leaderScript(t)
	term := s.Term() + 1
	s.hear(2, raftpb.MsgHeartbeat, term, 0)
	s.expect(raft.StateFollower, term, 0, raftpb.MsgHeartbeatResp)
	ask := func() {
		s.Step(Message{From: 3, Proven: true, Raft: &raftpb.Message{
			Type: raftpb.MsgVote.Enum(), From: new(uint64(3)), To: new(uint64(1)), Term: new(term + 1), LogTerm: &term, Index: new(uint64(9)),
		}})
	}
	ask()
	s.expect(raft.StateFollower, term, 0)
	s.election.forgetLeader("the script says so")
	ask()
	s.expect(raft.StateFollower, term+1, 3, raftpb.MsgVoteResp)
}

// While a campaign begins, storage hands out entries with no data. None of them may reach a peer or the state.
func TestTheLibraryUsesNoEntryThatItReadsForACampaign(t *testing.T) {
	for _, start := range []raftpb.MessageType{raftpb.MsgHup, raftpb.MsgTimeoutNow} {
		log := newProvenLog(t)
		stored := &raftpb.Message{Term: new(uint64(1)), Commit: new(uint64(4))}
		for index := range uint64(3) {
			stored.Entries = append(stored.Entries, &raftpb.Entry{Term: stored.Term, Index: new(index + 2), Data: []byte("data")})
		}
		must(t, log.Append([]*raftpb.Message{stored}))
		r := &recorder{}
		s := script{t, r, newNode(t, log, r)}
		s.stepLocal(start, 0)
		if entries := s.entries; len(entries) != 3 || slices.ContainsFunc(entries, func(e *raftpb.Entry) bool { return len(e.Data) == 0 }) {
			t.Errorf("after %v the state was given %v", start, entries)
		}
		if slices.ContainsFunc(s.sent, func(m *raftpb.Message) bool { return len(m.GetEntries()) > 0 }) {
			t.Errorf("after %v it sent %v", start, s.sent)
		}
	}
}

// The library commits on two followers' word, and hands the entry out only after the leader's own sync.
func TestAnEntryThatTheFollowersCommitIsAppliedOnce(t *testing.T) {
	s := leaderScript(t)
	_ = s.raft.Propose([]byte("data"))
	s.flush()
	for from := range uint64(2) {
		s.hear(from+2, raftpb.MsgAppResp, s.Term(), s.last.Index)
	}
	if entries := s.entries; len(entries) != 2 || string(entries[1].Data) != "data" || s.MaySnapshot(s.last.Index) {
		t.Errorf("before its own sync the state was given %v", entries)
	}
	if s.sync(); len(s.entries) != 2 {
		t.Errorf("after its own sync the state has been given %v", s.entries)
	}
}

// The library looks through the entries that it does not know to be applied whenever it campaigns.
func TestALeaderCanStandAgainWheneverItsLogMayBeCut(t *testing.T) {
	s := leaderScript(t)
	_ = s.raft.Propose([]byte("data"))
	s.flush()
	for from := range uint64(2) {
		s.hear(from+2, raftpb.MsgAppResp, s.Term(), s.last.Index)
	}
	s.sync()
	for !s.MaySnapshot(s.last.Index) {
		job := s.applies[0]
		s.applies = s.applies[1:]
		s.Applied(job, s.last)
	}
	log, term := s.storage.Log.(*wal.Log), s.Term()
	must(t, log.SaveSnapshot(Metadata(s.last, s.members.active.Roster), func(io.Writer) error { return nil }))
	must(t, log.Truncate(s.last.Index+1))

	s.stepDown()
	s.stepLocal(raftpb.MsgTimeoutNow, 0)
	if s.role != raft.StateCandidate || s.Term() != term+1 {
		t.Errorf("it is %v in term %d, and should stand for term %d", s.role, s.Term(), term+1)
	}
}
