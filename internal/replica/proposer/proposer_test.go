package proposer

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// The entries in flight to the only live follower are lost, and no more can be proposed until they commit.
func TestAnEmptyAppendThatRaftRepeatsIsSent(t *testing.T) {
	const follower = 2
	p := &Proposer{lastIndex: 9, queue: []*Batch{{}}, namedCommit: map[uint64]uint64{}}
	empty := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Index: new(uint64(9)), Commit: new(uint64(7))}
	if !p.Supersedes(follower, empty) {
		t.Error("news of a commit was sent, though the next entry carries it")
	}
	if p.Supersedes(follower, empty) {
		t.Error("the repeat was held back too, so the follower never says what it lacks")
	}
}
