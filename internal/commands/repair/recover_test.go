package repair

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
)

func TestRecoverDoesNotTakeAnUnreadLogForAnEmptyOne(t *testing.T) {
	file := filepath.Join(t.TempDir(), "cluster.yaml")
	if err := os.WriteFile(file, []byte("shards: [default]"), 0o600); err != nil {
		t.Fatal(err)
	}
	client, err := adminapi.OpenFile(file, "", "")
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	shard := client.Cluster.Default()
	for i, status := range []replica.Status{{LastTerm: 2, LastIndex: 5}, {}, {LogClosed: true, Waiting: "reading the log"}} {
		status.ID, status.Role = shard.Replicas[i].ID, replica.RoleRecovering
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				http.Error(w, "a log was chosen", http.StatusConflict)
				return
			}
			_ = json.NewEncoder(w).Encode(status)
		}))
		defer server.Close()
		shard.Replicas[i].AdminAddress = server.Listener.Addr().String()
	}
	if err := Recover(t.Context(), client, shard, "", true, io.Discard); err == nil || !strings.Contains(err.Error(), "default-3 has not opened its log") {
		t.Errorf("got %v", err)
	}
}
