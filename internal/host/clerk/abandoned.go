package clerk

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/split"
	"example.com/keyspace.git/internal/wire/pause"
)

const settleTimeout, settleAgain = time.Minute, time.Second

// settleSplit sets about leaving the keys of a split whose command has gone with a shard that serves them. It sets cutOver if that is the new one.
// It goes on until the next revision, which may be another command's. Each shard obeys only the last to take it over.
func (c *Clerk) settleSplit(ctx context.Context, latest Copy) (cutOver *atomic.Bool) {
	cutOver = new(atomic.Bool)
	op, i := latest.Operation, slices.IndexFunc(latest.Cluster.Shards, func(s *topology.Shard) bool { return s.Split == topology.Copying })
	if i < 0 || op.Kind == catalog.Hold && op.Running() {
		return cutOver
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		select {
		case <-latest.Stale:
			cancel()
		case <-ctx.Done():
		}
	}()
	c.tasks.Go(func() {
		defer cancel()
		mover := split.NewMover(latest.Cluster, latest.Cluster.Shards[i], c.Client.Trust, func(string, ...any) {})
		defer mover.Close()
		for again := true; again; {
			trying, giveUp := context.WithTimeout(ctx, settleTimeout)
			opened, err := mover.Settle(trying)
			giveUp()
			cutOver.Store(opened)
			again = err != nil && pause.For(ctx, settleAgain)
		}
	})
	return cutOver
}
