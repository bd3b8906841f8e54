package statustable

import (
	"fmt"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
)

func TestATableOfAThousandShardsStaysShortAndCountsEachKind(t *testing.T) {
	var status adminapi.Status
	for i := range 1020 {
		shard := adminapi.ShardStatus{Name: fmt.Sprint("p", i), Healthy: i < 920, Replicas: []adminapi.ReplicaStatus{{Role: replica.RoleLeader}, {Role: replica.RoleFollower}}}
		if i >= 620 {
			shard.Replicas[1] = adminapi.ReplicaStatus{Role: adminapi.RoleDown, ProcessStatus: adminapi.ProcessStatus{Problem: "does not answer"}}
		}
		status.Shards = append(status.Shards, shard)
	}
	var table strings.Builder
	if err := Write(&table, status, false); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"600 more healthy", "300 more degraded", "80 more DOWN", "p920 "} {
		if !strings.Contains(table.String(), want) || strings.Count(table.String(), "\n") > 80 {
			t.Fatalf("want a short table with %q:\n%s", want, &table)
		}
	}
}

func TestALargeTableShowsWhatIsWrong(t *testing.T) {
	var status adminapi.Status
	for range 1000 {
		status.Shards = append(status.Shards, adminapi.ShardStatus{Name: "fine", Healthy: true})
	}
	status.Shards[700] = adminapi.ShardStatus{Name: "broken", Replicas: []adminapi.ReplicaStatus{
		{Role: adminapi.RoleDown, ProcessStatus: adminapi.ProcessStatus{ID: "broken-1", Problem: "odd\x1b[2J\nwords"}},
	}}
	var table strings.Builder
	if err := Write(&table, status, false); err != nil {
		t.Fatal(err)
	}
	if text := table.String(); strings.Count(text, "\n") > 30 || !strings.Contains(text, "DOWN") || !strings.Contains(text, "odd [2J words") {
		t.Errorf("the table is\n%s", text)
	}
}
