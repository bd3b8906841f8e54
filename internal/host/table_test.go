package host

import (
	"fmt"
	"strings"
	"testing"

	"keyspace/internal/replica"
)

func TestATableOfAThousandShardsStaysShortAndCountsEachKind(t *testing.T) {
	var status Status
	for i := range 1020 {
		shard := ShardStatus{Name: fmt.Sprint("p", i), Healthy: i < 920, Replicas: []ReplicaStatus{{Role: replica.RoleLeader}, {Role: replica.RoleFollower}}}
		if i >= 620 {
			shard.Replicas[1] = ReplicaStatus{Role: RoleDown, ProcessStatus: ProcessStatus{Problem: "does not answer"}}
		}
		status.Shards = append(status.Shards, shard)
	}
	var table strings.Builder
	if err := status.WriteTable(&table, false); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"600 more healthy", "300 more degraded", "80 more DOWN", "p920 "} {
		if !strings.Contains(table.String(), want) || strings.Count(table.String(), "\n") > 80 {
			t.Fatalf("want a short table with %q:\n%s", want, &table)
		}
	}
}
