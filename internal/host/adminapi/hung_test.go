package adminapi

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
)

func TestASurveyWaitsAgainOnlyForAHungSupervisorThatMayLead(t *testing.T) {
	for _, leader := range []string{"", "b"} {
		cluster, err := topology.Parse([]byte("id: x\nmachines: [a, b, c]"))
		if err != nil {
			t.Fatal(err)
		}
		client := NewClient(cluster, nil, nil).Within(time.Hour)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		for _, m := range cluster.Machines {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if m.Name == leader {
					time.Sleep(3 * hungGrace)
				} else if m.Name != "a" {
					<-t.Context().Done()
				}
				_ = json.NewEncoder(w).Encode(View{State: catalog.State{Cluster: "x", Revision: 1}, Leader: leader, Leads: m.Name == leader})
			}))
			t.Cleanup(server.Close)
			if m.AdminAddress = server.Listener.Addr().String(); m.Name != "a" {
				client.hung.note(m.AdminAddress, time.Now(), context.DeadlineExceeded)
			}
		}
		if best := client.survey(ctx).best(); ctx.Err() != nil || best.State.Revision != 1 || best.Leads != (leader != "") {
			t.Errorf("with the leader %q, it found %+v: %v", leader, best, ctx.Err())
		}
		cancel()
	}
}
