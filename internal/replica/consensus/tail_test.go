package consensus

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// A leader has been told that this replica has an entry of an earlier term. It may announce that entry's commit by its index alone.
func TestATailReplacesNoEntryThatALeaderStillCountsOn(t *testing.T) {
	s := leaderScript(t)
	before, old, stale, current := s.last, s.Term()+1, s.Term()+2, s.Term()+3
	index := before.Index + 1
	appendOf := func(from, term, entryTerm uint64, data string) *raftpb.Message {
		return &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: &from, To: new(uint64(1)), Term: &term, LogTerm: &before.Term, Index: &before.Index,
			Entries: []*raftpb.Entry{{Term: &entryTerm, Index: &index, Data: []byte(data)}},
		}
	}
	s.Step(Message{From: 2, Proven: true, Raft: appendOf(2, current, old, "the leader's")})
	s.sync()
	if s.last.Index != index {
		t.Fatal("the leader's entry was not taken")
	}
	s.election.forgetLeader("the script says so")
	s.Step(Message{From: 3, Proven: true, Tail: appendOf(nobody, stale, stale, "never committed")})
	s.sync()
	s.Step(Message{From: 2, Proven: true, Raft: &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: &current, Commit: &index}})
	s.sync()
	for _, entry := range s.entries {
		if entry.GetTerm() == stale {
			t.Errorf("the state was given %v", entry)
		}
	}
}

// The whole replica ends with an entry that was never committed, and has heard of no later term than that of the tail's entries.
func TestATailOfThePresentTermReplacesAnUncommittedEntry(t *testing.T) {
	s := leaderScript(t)
	before, old, current := s.last, s.Term()+1, s.Term()+2
	index := before.Index + 1
	appendOf := func(from, term uint64) *raftpb.Message {
		return &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: &from, To: new(uint64(1)), Term: &term, LogTerm: &before.Term, Index: &before.Index,
			Entries: []*raftpb.Entry{{Term: &term, Index: &index}},
		}
	}
	s.Step(Message{From: 2, Proven: true, Raft: appendOf(2, old)})
	s.sync()
	s.election.forgetLeader("the script says so")
	s.Step(Message{From: 3, Proven: true, Tail: appendOf(nobody, current)})
	s.sync()
	if want := (Position{Term: current, Index: index}); s.last != want {
		t.Errorf("the log ends at %v, not %v", s.last, want)
	}
}
