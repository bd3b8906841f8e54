package operate

import (
	"testing"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/wire/version"
)

// At an earlier version it would take no intent, and Revokes could stay partial.
func TestASplitsNewShardHasTheClustersVersionBeforeItServes(t *testing.T) {
	c := startChosenLeases(t, "shards: [{name: default, replicas: 1}]")
	holdCommand(t, c.Cluster, "has the keys", "split", sales, "sales", "--no-kubernetes", "--dir", c.Dir).kill()
	if n := harness.Shard(c.Status(), "sales").ClusterVersion(); n != version.Newest {
		t.Errorf("it has cluster version %d", n)
	}
}
