package adminapi

import (
	"strings"
	"testing"

	"example.com/keyspace.git/internal/replica"
)

// Over a link that drops only large packets, a follower hears its leader and gets no entry.
func TestAFollowerThatStoresNothingIsNamed(t *testing.T) {
	for behind, named := range map[uint64]bool{0: false, 1: false, 500: true} { // a new leader is ahead by one entry
		s := ShardStatus{Replicas: []ReplicaStatus{
			{Role: replica.RoleLeader, Applied: 1000, progressing: true},
			{Role: replica.RoleFollower, Applied: 400, progressing: true},
			{Role: replica.RoleFollower, Applied: 1000 - behind},
		}}
		if s.judgePeers(); strings.Contains(s.Replicas[2].Problem, "stores nothing") != named || s.Replicas[1].Problem != "" {
			t.Errorf("%d entries behind: %+v", behind, s.Replicas)
		}
	}
}
