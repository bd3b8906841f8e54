package clerk

import (
	"context"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/split"
)

// The controller waits for an attempt to settle a split, so it rests for longer after one that fails.
const settleTimeout, settleAgain = 2 * time.Second, 5 * time.Second

// settleSplit leaves the keys of a split whose command has gone with a shard that serves them. It reports whether that is the new one.
// It stops at the next revision, which may be another command's. Each shard obeys only the last to take it over.
func (r *reign) settleSplit(ctx context.Context, latest Copy) (cutOver bool) {
	op, i := latest.Operation, slices.IndexFunc(latest.Cluster.Shards, func(s *topology.Shard) bool { return s.Split == topology.Copying })
	if i < 0 || op.Kind != catalog.Hold || op.Failure == "" || r.settled == op.ID || time.Since(r.settlingFailed) < settleAgain {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	go func() {
		select {
		case <-latest.Stale:
			cancel()
		case <-ctx.Done():
		}
	}()
	mover := split.NewMover(latest.Cluster, latest.Cluster.Shards[i], r.Client.Trust, func(string, ...any) {})
	defer r.tasks.Go(mover.Close) // which may wait for a leader that has died
	cutOver, err := mover.Settle(ctx)
	if err != nil {
		r.settlingFailed = time.Now()
	} else if !cutOver {
		r.settled = op.ID
	}
	return cutOver
}
