package migrate

import (
	"context"

	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func fenceStep(level shardapi.FenceLevel) shardapi.Step {
	return shardapi.Step{Op: shardapi.OpFreeze, Body: shardapi.Fence{Level: level}.Append(nil)}
}

// lapsingFence stands until the cluster is closed, if that is in time.
func lapsingFence() shardapi.Step {
	step := fenceStep(shardapi.NoWrites)
	step.Lapse = livecopy.FenceLapse
	return step
}

// fenceWrites raises a lapsingFence, behind which every shard can be read.
func (s *shardSide) fenceWrites(ctx context.Context) error {
	if err := s.stepAll(ctx, lapsingFence()); err != nil {
		return err
	}
	return s.finishRevokes(ctx)
}

// closeFor fences the cluster for good, and stops its reads too, which would now go stale. A shard whose fence has lapsed refuses.
func (s *shardSide) closeFor(ctx context.Context, to handover) error {
	return all(s.all, func(each *shard) error {
		move, err := each.MoveState(ctx)
		if err != nil {
			return err
		}
		step, record := fenceStep(shardapi.NoAccess), to
		record.Reopening = move.Run.Reopening() // by which a run that finishes this cutover still knows the unrenewable leases
		step.Outcome = record.String()
		return each.Step(ctx, step)
	})
}

// endWatches is for a closed cluster, in which a watcher would hear nothing more. Past its next revision, it is told to list again, and that is refused.
func (s *shardSide) endWatches(ctx context.Context) error {
	return s.stepAll(ctx, shardapi.Step{Op: shardapi.OpLeap, Body: shardapi.Leap{Gap: 2}.Append(nil)})
}
