package adminapi

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
)

func TestALeaderIsFoundPastADeposedOneAndASilentOne(t *testing.T) {
	c, err := topology.Parse([]byte("shards: [{name: default, replicas: 5}]"))
	if err != nil {
		t.Fatal(err)
	}
	statuses := []replica.Status{{Role: replica.RoleLeader, Term: 1}, {Role: replica.RoleLeader, Term: 2}, {Term: 2}, {Term: 2}}
	for i, r := range c.Default().Replicas {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if i == len(statuses) {
				<-request.Context().Done()
				return
			}
			time.Sleep(time.Duration(i) * 10 * time.Millisecond)
			statuses[i].ID = r.ID
			_ = json.NewEncoder(w).Encode(statuses[i])
		}))
		defer server.Close()
		r.AdminAddress = server.Listener.Addr().String()
	}
	began := time.Now()
	leader, _, err := NewClient(c, nil, nil).AwaitLeader(t.Context(), c.Default(), func(s *replica.Status) bool { return s.Role == replica.RoleLeader })
	if took := time.Since(began); leader != c.Replica("default-2") || took >= patientTimeout {
		t.Errorf("found %+v after %v: %v", leader, took, err)
	}
}
