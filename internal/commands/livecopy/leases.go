package livecopy

import (
	"context"
	"errors"
	"math"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/router/leaseparts"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// TakePart gives s a part of the TTL lease that an ID stands for in source, as a first write through the unified port would.
// homes are the other shards that may have granted it.
func (s *Shard) TakePart(ctx context.Context, source *Shard, id int64, homes ...*Shard) error {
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
		if code := leaseparts.CodeOf(err); code != shardapi.Unknown && code != shardapi.LeaseChanged && code != shardapi.LeaseSealed {
			return shardapi.Reply{Code: code}
		}
		return shardapi.Reply{Code: shardapi.NoLeader} // every step can be repeated
	})
	return err
}

// LeaseFacts returns what the shard knows of a lease's ID.
func (s *Shard) LeaseFacts(ctx context.Context, id int64) (shardapi.LeaseFacts, error) {
	reply, err := s.Read(ctx, shardclient.Read{Op: shardapi.OpLeaseFacts, Body: shardapi.LeasePart{ID: id}.Append(nil)})
	if err != nil {
		return shardapi.LeaseFacts{}, err
	}
	return shardapi.ParseLeaseFacts(reply.Body)
}

// HasUnrenewable reports whether the lease that an ID stands for in s is from before a loss of writes in any of the cluster's shards.
func (s *Shard) HasUnrenewable(ctx context.Context, id int64, all ...*Shard) (has bool, err error) {
	err = s.persistInSteps(ctx, func() error {
		err := byName(all).Vouch(ctx, s.Name, id)
		if has = errors.Is(err, leaseparts.ErrUnrenewable); has || leaseparts.CodeOf(err) == shardapi.LeaseNotFound {
			return nil
		}
		return err
	})
	return has, err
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

func namesOf(all []*Shard) (names []string) {
	for _, s := range all {
		names = append(names, s.Name)
	}
	return names
}

// TakeCensus reads all of a cluster's TTL leases.
func TakeCensus(ctx context.Context, all ...*Shard) (census leaseparts.Census, err error) {
	err = all[0].persistInSteps(ctx, func() (err error) {
		census, err = byName(all).TakeCensus(ctx, namesOf(all))
		return err
	})
	return census, err
}

// Remnants returns what is left of the TTL leases that have ended in only some of a cluster's shards.
func Remnants(ctx context.Context, all ...*Shard) (found []leaseparts.Remnant, err error) {
	err = all[0].persistInSteps(ctx, func() (err error) {
		found, err = byName(all).Remnants(ctx, namesOf(all))
		return err
	})
	return found, err
}

// PruneLeases ends a cluster's Remnants.
func PruneLeases(ctx context.Context, cluster *topology.Cluster, all ...*Shard) error {
	found, err := Remnants(ctx, all...)
	if err != nil {
		return err
	}
	return Each(ctx, ParallelCalls, found, func(ctx context.Context, r leaseparts.Remnant) error {
		return all[0].persistInSteps(ctx, func() error { return homeIn(cluster, r.Shard, all).Prune(ctx, r) })
	})
}

func homeIn(cluster *topology.Cluster, name string, all []*Shard) leaseparts.Home {
	return leaseparts.Home{Name: name, Shards: byName(all), Holders: func() []string { return cluster.Holders(name) }}
}

// AwaitsRevoke reports whether the shard has yet to learn, or to do, what another has decided about a Revoke.
func (s *Shard) AwaitsRevoke(ctx context.Context) (bool, error) {
	reply, err := s.Read(ctx, shardclient.Read{Op: shardapi.OpLeaseChores, Body: codec.AppendInt([]byte{byte(shardapi.SettleIntents)}, math.MinInt64)})
	return len(reply.Body) > 0, err
}

// SettleRevokes tries once to do in s what the other shards have decided.
func SettleRevokes(ctx context.Context, cluster *topology.Cluster, s *Shard, all ...*Shard) error {
	return homeIn(cluster, s.Name, all).DoChore(ctx, shardapi.SettleIntents, nil)
}
