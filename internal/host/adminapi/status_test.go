package adminapi

import (
	"testing"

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
