package migrate

import (
	"context"
	"fmt"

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
