package replica_test

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

func TestAFloodsHistoryOutlastsARoutersRestart(t *testing.T) {
	s := startShardOfClass(t, roomy, topology.Bulk)
	first := s.put("key", nil).Revision
	for range 8 { // times the history's share
		s.put("key", make([]byte, 1<<20))
	}
	time.Sleep(3 * time.Second) // the leader plans a compaction every second
	past := etcdwire.EncodeRange(etcdwire.Op{Key: []byte("key"), Revision: first})
	if reply := s.client.Read(t.Context(), shardclient.Read{Op: shardapi.OpRange, Body: past, Linearizable: true}); reply.Code != shardapi.OK {
		t.Errorf("a read of 3 s ago got code %d, though the budget is all but unused", reply.Code)
	}
}
