package shardclient

import (
	"testing"

	"keyspace/internal/shardapi"
)

func TestTheFeederStaysWhileItKeepsUp(t *testing.T) {
	leader, first, second := &replica{id: 1}, &replica{id: 2}, &replica{id: 3}
	r := &routes{leader: leader, fallback: leader, followers: []*replica{first, second}, earlierRevision: 100, leaderRemote: true}
	var f feeder
	for i, step := range []struct {
		reply shardapi.Reply
		next  *replica
	}{
		{shardapi.Reply{Revision: 100}, first},
		{shardapi.Reply{Code: shardapi.NoLeader}, first}, // the caller gave up
		{shardapi.Reply{Revision: 99}, second},
		{shardapi.Reply{Code: shardapi.Resend}, leader},
		{shardapi.Reply{Revision: 101}, leader},
		{shardapi.Reply{Revision: 99}, first},
	} {
		if f.judge(r, step.reply); f.pick(r) != step.next {
			t.Fatalf("after step %d it picks replica %d", i, f.pick(r).id)
		}
	}
	if r.leaderRemote = false; f.pick(r) != leader {
		t.Error("it does not pick a leader on this machine")
	}
	if r.followers, r.leaderRemote = nil, true; f.pick(r) != leader {
		t.Error("with no follower it does not pick the leader")
	}
}
