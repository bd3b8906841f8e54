package archive

import (
	"bytes"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/state"
)

func TestANewShardThatRecordsItsKeysBreaksNoChain(t *testing.T) {
	cluster := topology.Default(2379)
	keys, others := cluster.Ownership(cluster.Default()).Append(nil), cluster.Ownership(cluster.Shard("pods")).Append(nil)
	before := gatesOf(state.Moment{}, keys)
	if !bytes.Equal(before, gatesOf(state.Moment{Owned: string(keys)}, keys)) {
		t.Error("recording the layout's keys changes the basis")
	}
	if bytes.Equal(before, gatesOf(state.Moment{Owned: string(others)}, keys)) {
		t.Error("recording other keys does not")
	}
}
