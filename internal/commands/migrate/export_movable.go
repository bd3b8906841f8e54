package migrate

import (
	"context"
	"fmt"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// checkMovable refuses a cluster of which one etcd could not be a true copy.
func (s *shardSide) checkMovable(ctx context.Context) error {
	if _, err := s.exported(ctx); err != nil { // which refuses the fence of a split
		return err
	}
	return all(s.all, func(each *shard) error { return s.checkHasNoHealthKeyOfItsOwn(ctx, each) })
}

// checkHasNoHealthKeyOfItsOwn looks for the copies that a shard's port keeps, beside the owner's which an export takes.
func (s *shardSide) checkHasNoHealthKeyOfItsOwn(ctx context.Context, holder *shard) error {
	for _, key := range s.cluster.HealthKeys() {
		if s.cluster.Owner([]byte(key)) == holder.planned {
			continue
		}
		held, err := holder.count(ctx, shardapi.KeyRange{Start: []byte(key), End: []byte(key + "\x00")})
		if err != nil {
			return err
		}
		if held > 0 {
			return fmt.Errorf("%v has a key %q of its own, and etcd has room only for the unified port's: delete it at that shard's port", holder, key)
		}
	}
	return nil
}

// checkCreatesAreSure refuses a key whose create_revision a recovery may have given to a lost key too. The shard refuses a
// compare with that, and etcd would let it pass. kube-apiserver compares only mod_revisions.
func (s *shardSide) checkCreatesAreSure(unsure shardapi.UnsureCreates, page []keyValue) error {
	for i := range page {
		if kv := &page[i]; unsure.Has(kv.Create) && !isObject(s.cluster, kv) && string(kv.Key) != topology.CompactionKey {
			return fmt.Errorf("a recovery may have lost another key %q with the same create_revision, and in etcd this one would pass for it: delete it and write it again. "+
				"The create_revisions in doubt are those in the spans %v", kv.Key, unsure)
		}
	}
	return nil
}

// checkAllCreatesAreSure reads the keys of only those shards that are unsure of some.
func (s *shardSide) checkAllCreatesAreSure(ctx context.Context) error {
	return all(s.all, func(holder *shard) error {
		move, err := holder.MoveState(ctx)
		if err != nil || len(move.UnsureCreates) == 0 {
			return err
		}
		return holder.Pages(ctx, allKeys, func(_ shardapi.KeyRange, page []keyValue) error {
			page = slices.DeleteFunc(page, func(kv keyValue) bool { return s.cluster.Owner(kv.Key) != holder.planned })
			return s.checkCreatesAreSure(move.UnsureCreates, page)
		})
	})
}
