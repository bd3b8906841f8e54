package controller

import (
	"cmp"
	"fmt"
	"slices"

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
	if group == nil {
		return nil, fmt.Errorf("the cluster has no shard %q", to.Group)
	}
	members := slices.DeleteFunc(slices.Clone(group.Listed()), func(m roster.Member) bool {
		return slices.Contains(to.Empty, m.ID) || slices.Contains(to.Members, m.ID)
	})
	for _, id := range to.Members {
		seat := roster.Seat(id)
		if seat < 1 || seat > len(group.Wanted) {
			return nil, fmt.Errorf("%q has no seat for member %d", to.Group, id)
		}
		members = append(members, roster.Member{ID: id, Place: group.Wanted[seat-1]})
	}
	slices.SortFunc(members, func(a, b roster.Member) int { return cmp.Compare(a.ID, b.ID) })
	reseated, err := file.WithGroups(map[string][]roster.Member{to.Group: members})
	if err != nil {
		return nil, err
	}
	return next, setFile(next, reseated)
}

// recall is Grant for a ForgottenSplit.
func recall(next *catalog.State, file *topology.Cluster, split catalog.ForgottenSplit) (*catalog.State, error) {
	if file.Shard(split.Shard) != nil {
		return nil, nil
	}
	done, err := file.WithSplit(topology.NewShard{Name: split.Shard, Prefix: split.Prefix, Class: topology.Class(split.Class), Replicas: split.Replicas}, split.Places)
	if err != nil {
		return nil, err
	}
	return next, setFile(next, done.WithGeneration(file.Generation+1))
}
