package change

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

func TestAReplicaWithoutASupervisorIsAskedForItsCallers(t *testing.T) {
	t.Parallel()
	cluster, err := topology.Parse([]byte("{id: test, shards: [default]}"))
	if err != nil {
		t.Fatal(err)
	}
	id := cluster.Default().Replicas[0].ID
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"id": %q, "served": {"lost": ["edge"]}}`, id)
	}))
	defer server.Close()
	for _, r := range cluster.Default().Replicas {
		r.AdminAddress = server.Listener.Addr().String()
	}
	cluster.Routers = nil
	s := session{out: io.Discard, cluster: cluster}
	if s.client, err = adminapi.OpenLocal(cluster, nil, nil); err != nil {
		t.Fatal(err)
	}
	defer s.client.Close()

	if err := s.awaitHangUps(t.Context()); err == nil || !strings.Contains(err.Error(), "lost on edge") {
		t.Errorf("a caller that the file lacks gave %v", err)
	}
}
