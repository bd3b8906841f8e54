package livecopy

import (
	"context"
	"math/rand/v2"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	// A run's number counts runs in its high bits. The low ones are drawn, so that two runs that begin together differ.
	drawnBits = 24

	// MaxFreeze is how long a source may refuse its clients before the cutover is given up, well before Kubernetes takes a node for dead.
	MaxFreeze = 20 * time.Second
	// FenceLapse is how long a shard keeps the fence of a run that neither cuts over nor gives up.
	FenceLapse = MaxFreeze + 2*time.Second
	// A lapse would supersede a run that has just taken over. It has this long to lift or confirm an earlier one's fence.
	takeOverGrace = 10 * time.Second
)

// TakeOver begins a run, and returns its number, which is above any earlier one's. From
// then on the shards refuse the steps of those runs, whether they are dead, paused or still at work.
func TakeOver(ctx context.Context, shards ...*Shard) (run uint64, err error) {
	for _, s := range shards {
		move, err := s.MoveState(ctx)
		if err != nil {
			return 0, err
		}
		run = max(run, move.Run.Number)
	}
	run = (run>>drawnBits+1)<<drawnBits | rand.Uint64N(1<<drawnBits)
	return run, Each(ctx, ParallelCalls, shards, func(ctx context.Context, s *Shard) error {
		s.run = run
		return s.Step(ctx, shardapi.Step{Lapse: takeOverGrace})
	})
}

// Step makes a write that holds only while this run is the shard's latest. It must be one that can be repeated.
func (s *Shard) Step(ctx context.Context, step shardapi.Step) error {
	step.Run = s.run
	_, err := s.Do(ctx, shardapi.OpStep, step.Append(nil))
	return err
}
