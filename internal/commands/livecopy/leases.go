package livecopy

import (
	"context"
	"errors"
	"slices"

	"example.com/keyspace.git/internal/router/leaseparts"
	"example.com/keyspace.git/internal/router/shardclient"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// Borrow gives s a part of the TTL lease that an ID stands for in source, as a first write through the unified port would.
// homes are the other shards that may have granted it.
func (s *Shard) Borrow(ctx context.Context, source *Shard, id int64, homes ...*Shard) error {
	all := append([]*Shard{s, source}, homes...)
	shards := leaseparts.Shards(func(name string) leaseparts.Shard {
		if i := slices.IndexFunc(all, func(s *Shard) bool { return s.Name == name }); i >= 0 {
			return all[i].Client
		}
		return nil
	})
	failed := &Shard{Name: s.Name}
	_, err := failed.persist(ctx, shardapi.OpPartMake, func() shardapi.Reply {
		err := shards.Follow(ctx, id, source.Name, s.Name)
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
