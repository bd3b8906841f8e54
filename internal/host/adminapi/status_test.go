package adminapi

import (
	"strings"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
)

func TestOnlyTheNewestLeaderCounts(t *testing.T) {
	shard := ShardStatus{Replicas: []ReplicaStatus{
		{Role: replica.RoleLeader, Term: 2, progressing: true}, {Role: replica.RoleLeader, Term: 3}, {Role: replica.RoleFollower, Term: 3},
	}}
	if shard.judge(); shard.Healthy || shard.Replicas[0].Role != replica.RoleFollower || shard.Replicas[1].Role != replica.RoleLeader {
		t.Errorf("a deposed leader was believed: %+v", shard)
	}
	shard = ShardStatus{Replicas: []ReplicaStatus{{Role: replica.RoleLeader, progressing: true}, {Role: RoleDown}, {Role: "recovering"}}}
	if shard.judge(); shard.Healthy {
		t.Error("a leader with no majority is healthy")
	}
}

func TestNewStripesCountOnceTheShardHasSwitched(t *testing.T) {
	c, err := topology.Parse([]byte("shards: [{name: default, stripes: 2}]\neditions: {default: 1}\noutgoing: {default: {edition: 0, stripes: 1}}"))
	if err != nil {
		t.Fatal(err)
	}
	for edition, want := range []bool{true, false} {
		order := ShardStatus{Committing: true, Healthy: true, Replicas: []ReplicaStatus{{edition: uint64(edition)}}}
		got := joinStripes(c, []ShardStatus{order, {Committing: true, Healthy: true}, {Name: "default-e1-s1"}})[0]
		if got.Healthy != want || want == strings.Contains(got.Problem, "default-e1-s1") {
			t.Errorf("in edition %d, with a new stripe down: %+v", edition, got)
		}
	}
}
