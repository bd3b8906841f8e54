package repair

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"example.com/keyspace.git/internal/replica"
)

func TestMoveLeaderAsksAgainIfAnotherWinsTheElection(t *testing.T) {
	for lost, succeeds := range map[int64]bool{1: true, 100: false} {
		client := openCluster(t, "shards: [default]")
		shard := client.Cluster.Default()
		var handovers atomic.Int64
		for i, r := range shard.Replicas {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
				if request.URL.Path == "/handover" {
					handovers.Add(1)
				}
				s, leader := replica.Status{ID: r.ID, Role: replica.RoleFollower, Healthy: true}, handovers.Load()%2
				if handovers.Load() > lost {
					leader = 2
				}
				if int64(i) == leader {
					s.Role = replica.RoleLeader
				}
				_ = json.NewEncoder(w).Encode(s)
			}))
			t.Cleanup(server.Close)
			r.AdminAddress = server.Listener.Addr().String()
		}
		if err := MoveLeader(t.Context(), client, shard.Replicas[2], io.Discard); (err == nil) != succeeds {
			t.Errorf("with %d elections lost: %v", lost, err)
		}
	}
}
