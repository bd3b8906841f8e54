package repair

import (
	"sync/atomic"
	"testing"

	"example.com/keyspace.git/internal/replica"
)

func TestAFollowerMayBeAheadOnlyUntilItsLeaderHasAppliedAsMuch(t *testing.T) {
	t.Parallel()
	for _, catchesUp := range []bool{true, false} {
		client := openCluster(t, "shards: [default]")
		shard := client.Cluster.Default()
		var asked atomic.Int64
		playReplica(t, shard.Replicas[0], func() replica.Status {
			s := replica.Status{Role: replica.RoleLeader, Healthy: true, Revision: 5}
			if catchesUp && asked.Add(1) > 2 {
				s.Revision++
			}
			return s
		})
		for i, r := range shard.Replicas[1:] {
			playReplica(t, r, func() replica.Status { return replica.Status{Role: replica.RoleFollower, Revision: int64(5 + i)} })
		}
		if err := checkNoneAhead(t.Context(), client, shard, askWithin); (err == nil) != catchesUp {
			t.Errorf("with catchesUp=%v, got %v", catchesUp, err)
		}
	}
}
