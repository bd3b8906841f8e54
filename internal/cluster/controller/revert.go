package controller

import (
	"fmt"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
)

// revert is Grant for a Reversion.
func revert(next *catalog.State, file *topology.Cluster, to catalog.Reversion) (_ *catalog.State, err error) {
	if shard := file.Shard(to.Shard); shard != nil && shard.Edition.Number == to.Edition {
		return nil, nil
	}
	var earlier *topology.Cluster
	if to.File != "" {
		if earlier, err = topology.ParseSaved([]byte(to.File)); err != nil {
			return nil, fmt.Errorf("the file of the earlier stripes: %w", err)
		}
	}
	reverted, err := file.WithEarlierEdition(to.Shard, earlier, to.Edition)
	if err != nil {
		return nil, err
	}
	forgetDropped(next, reverted)
	return next, setFile(next, reverted.WithGeneration(file.Generation+1))
}
