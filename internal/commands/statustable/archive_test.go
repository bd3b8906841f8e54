package statustable

import (
	"strings"
	"testing"
	"time"

	"example.com/keyspace.git/internal/host/adminapi"
)

func TestStatusTellsOfAnArchiveThatIsBehind(t *testing.T) {
	old, current := adminapi.ReplicaStatus{Archived: time.Now().Add(-time.Hour).UnixMilli()}, adminapi.ReplicaStatus{Archived: time.Now().UnixMilli()}
	var table strings.Builder
	err := Write(&table, adminapi.Status{Shards: []adminapi.ShardStatus{
		{Name: "current", Replicas: []adminapi.ReplicaStatus{old, current}},
		{Name: "unfollowed", Replicas: []adminapi.ReplicaStatus{{}}},
		{Name: "stalled", Replicas: []adminapi.ReplicaStatus{old, {}}},
	}}, false)
	if err != nil || !strings.Contains(table.String(), "BEHIND: stalled by 1h0m") {
		t.Errorf("got the error %v, and:\n%s", err, &table)
	}
}
