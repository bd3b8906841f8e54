package migrate

import (
	"context"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/trust"
)

// reopenGap is for an etcd that began beyond where a restore would. In a restore's
// reckoning it is only a minute, so that a later one begins higher still.
const reopenGap = 1 << 36

// Reopen lifts the fence that an export has left around a cluster. After a cutover clients
// may have seen etcd's revisions, so every shard goes past those before any opens.
func Reopen(ctx context.Context, cluster *topology.Cluster, store *trust.Store) error {
	shards := connectShards(cluster, store)
	defer shards.close()
	if err := shards.openRecovered(ctx); err != nil {
		return err
	}
	if _, err := shards.exported(ctx); err != nil { // before an import is disturbed
		return err
	}
	if _, err := shards.takeOver(ctx); err != nil {
		return err
	}
	found, err := shards.exported(ctx)
	if err == nil && found.closed > 0 {
		leap := shardapi.Leap{Epoch: uint64(time.Now().Unix()), Past: slices.Max(append(found.to.Revisions, 0)), Gap: reopenGap}
		err = all(found.fenced, func(s *shard) error { return s.Step(ctx, shardapi.Step{Op: shardapi.OpLeap, Body: leap.Append(nil)}) })
	}
	if err != nil {
		return err
	}
	return shards.stepAll(ctx, fenceStep(shardapi.Open))
}

// openRecovered opens the shards that were recovered from a log before an import's cutover, with the keys that they have.
// It does nothing while any other is loading, since that import is unfinished.
func (s *shardSide) openRecovered(ctx context.Context) error {
	var closed []*shard
	for _, each := range s.all {
		move, err := each.MoveState(ctx)
		if err != nil {
			return err
		} else if !move.Loading {
			continue
		}
		// A load only counts its batches, and a recovery jumps.
		if revision, err := each.Revision(ctx); err != nil || revision < reopenGap || move.Load == livecopy.SplitLoad {
			return err
		}
		closed = append(closed, each)
	}
	if len(closed) == 0 {
		return nil
	}
	if _, err := s.takeOver(ctx); err != nil {
		return err
	}
	return all(closed, func(each *shard) error {
		return each.Step(ctx, shardapi.Step{Op: shardapi.OpEndLoad, Body: codec.AppendInt(nil, 0)})
	})
}
