package controller

import (
	"fmt"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/roster"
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

// reseat is Grant for a Reseating.
func reseat(next *catalog.State, file *topology.Cluster, to catalog.Reseating) (*catalog.State, error) {
	group := file.Shard(to.Group)
	if group == nil || len(group.Replicas) != 1 || roster.Seat(to.Member) != 1 {
		return nil, fmt.Errorf("member %d cannot be the only replica of %q", to.Member, to.Group)
	}
	reseated, err := file.WithGroups(map[string][]roster.Member{to.Group: {{ID: to.Member, Place: group.Wanted[0]}}})
	if err != nil {
		return nil, err
	}
	return next, setFile(next, reseated)
}
