package livecopy

import (
	"context"
	"errors"
	"maps"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/router/leaseparts"
	"example.com/keyspace.git/internal/router/shardclient"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// Borrow gives s a part of the TTL lease that an ID stands for in source, as a first write through the unified port would.
// homes are the other shards that may have granted it.
func (s *Shard) Borrow(ctx context.Context, source *Shard, id int64, homes ...*Shard) error {
	shards := byName(append([]*Shard{s, source}, homes...))
	return s.persistInSteps(ctx, func() error { return shards.Follow(ctx, id, source.Name, s.Name) })
}

// persistInSteps repeats some steps of package leaseparts while a shard does not answer. An error names the shard that failed.
func (s *Shard) persistInSteps(ctx context.Context, steps func() error) error {
	failed := &Shard{Name: s.Name}
	_, err := failed.persist(ctx, shardapi.OpPartMake, func() shardapi.Reply {
		err := steps()
		if e, ok := errors.AsType[leaseparts.ShardError](err); ok {
			failed.Name = e.Shard
		}
		if code := leaseparts.CodeOf(err); code != shardapi.Unknown && code != shardapi.LeaseChanged {
			return shardapi.Reply{Code: code}
		}
		return shardapi.Reply{Code: shardapi.NoLeader} // every step can be repeated
	})
	return err
}

// TimedLeases returns the shard's own leases, and its parts of others'.
func (s *Shard) TimedLeases(ctx context.Context) (map[int64]shardapi.OwnLease, error) {
	reply, err := s.Read(ctx, shardclient.Read{Op: shardapi.OpOwnLeases, Body: codec.AppendBool(nil, true)})
	if err != nil {
		return nil, err
	}
	return shardapi.ParseOwnLeases(reply.Body)
}

func byName(all []*Shard) leaseparts.Shards {
	return func(name string) leaseparts.Shard {
		if i := slices.IndexFunc(all, func(s *Shard) bool { return s.Name == name }); i >= 0 {
			return all[i].Client
		}
		return nil
	}
}

// PruneLeases ends what is left of the TTL leases that have ended in only some of a cluster's shards.
func PruneLeases(ctx context.Context, cluster *topology.Cluster, all ...*Shard) error {
	return Each(ctx, parallelLists, all, func(ctx context.Context, s *Shard) error {
		leases, err := s.TimedLeases(ctx)
		if err != nil {
			return err
		}
		home := leaseparts.Home{Name: s.Name, Shards: byName(all), Holders: func() []string { return cluster.Borrowers(s.Name) }}
		return Each(ctx, ParallelCalls, slices.Collect(maps.Keys(leases)), func(ctx context.Context, id int64) error {
			return s.persistInSteps(ctx, func() error { return home.Prune(ctx, id) })
		})
	})
}
