package migrate

import (
	"context"
	"fmt"
	"time"

	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// finishRevokes follows a fence, which may have caught a Revoke that one shard had decided. The others then cannot end
// their parts, and answer no read. So each is opened for as long as that takes. Only one is open at a time, since
// no new Revoke of a lease in several shards can then be decided. To open them all would let the next fence catch others.
func (s *shardSide) finishRevokes(ctx context.Context) error {
	const askEvery = 20 * time.Millisecond
	for {
		var mayAwait bool
		for _, each := range s.all {
			awaits, err := each.AwaitsRevoke(ctx)
			if awaits {
				mayAwait, err = true, s.finishRevokesIn(ctx, each)
			}
			if err != nil {
				return err
			}
		}
		if !mayAwait {
			return nil
		}
		if !pause.For(ctx, askEvery) {
			return fmt.Errorf("a Revoke of a lease in several shards has not ended: %w", context.Cause(ctx))
		}
	}
}

func (s *shardSide) finishRevokesIn(ctx context.Context, holder *shard) error {
	if err := holder.Step(ctx, fenceStep(shardapi.Open)); err != nil {
		return err
	}
	_ = livecopy.SettleRevokes(ctx, s.cluster, holder.Shard, s.stores()...) // its steps in the frozen shards fail, and the caller asks what is left
	return holder.Step(ctx, lapsingFence())
}
