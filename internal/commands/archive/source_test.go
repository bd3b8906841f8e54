package archive

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica/state"
)

func TestASilentLeaderDoesNotHideItsSuccessor(t *testing.T) {
	var asked atomic.Int64
	shard := &topology.Shard{}
	for id, serve := range map[string]http.HandlerFunc{
		"silent": func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
		},
		"successor": func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path == "/moment":
				_, _ = w.Write(state.Moment{Revision: 7}.AppendAfter(nil, state.Moment{}))
			case asked.Add(1) < 3:
				http.Error(w, "this replica does not lead", http.StatusServiceUnavailable)
			default:
				_, _ = io.WriteString(w, "{}")
			}
		},
	} {
		server := httptest.NewServer(serve)
		defer server.Close()
		shard.Replicas = append(shard.Replicas, &topology.Replica{ID: id, AdminAddress: server.Listener.Addr().String(), Machine: &topology.Machine{Name: id}})
	}
	s := (&shardFollower{sources: map[string]*source{}, silences: silences{}}).sourceOf(shard)
	s.leader = "silent"
	if m, _, err := s.moment(t.Context(), adminapi.NewClient(&topology.Cluster{}, nil, nil), shard, 0); err != nil || m.Revision != 7 {
		t.Errorf("got revision %d, and the error %v", m.Revision, err)
	}
}
