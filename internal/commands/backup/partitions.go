package backup

import (
	"fmt"
	"strings"

	"example.com/keyspace.git/internal/cluster/topology"
)

// Earlier builds could divide a shard into partitions, each saved as a shard with revisions and TTL leases
// of its own. A restore merges them as it does stripes, and corrects what other shards have on record of them.

// partitions returns how many partitions s is one of, or 0.
func (s Shard) partitions() (of int) {
	_, _ = fmt.Sscanf(s.Owns, "part %d of %d", new(int), &of) // any other text leaves it 0
	return of
}

// mergePartitions returns, by the name of each saved partition, the shard that takes its keys.
// A shard that was split off a partition is from then on listed as split off that shard.
func (m *Manifest) mergePartitions(cluster *topology.Cluster) map[string]string {
	merged := map[string]string{}
	for _, shard := range cluster.Served() {
		for _, part := range m.parts(shard) {
			if part.partitions() > 0 {
				merged[part.Name] = shard.Name
			}
		}
	}
	for i, saved := range m.Shards {
		if keys, from, _ := strings.Cut(saved.Owns, splitFrom); merged[from] != "" {
			m.Shards[i].Owns = keys + splitFrom + merged[from]
		}
	}
	return merged
}
