package replica_test

import (
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

func TestEveryReplicaThatMayLeadHearsOfALateWatcher(t *testing.T) {
	t.Parallel()
	s := startShardOfClass(t, roomy, topology.Bulk)
	s.serveAdmins()
	for _, r := range s.replicas() {
		s.await(r.ID+" to keep history", func() bool {
			s.client.Read(t.Context(), shardclient.Read{Op: shardapi.OpKeepHistory})
			_, keeps := s.said.Load(r.ID + ": a watcher is late, so history may take the memory that the keys leave")
			return keeps
		})
	}
}
