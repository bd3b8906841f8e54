package router

import (
	"context"
	"math"
	"slices"
	"time"

	"keyspace/internal/codec"
	"keyspace/internal/shardapi"
	"keyspace/internal/topology"
)

// A restore or a forced recovery of a lease's owner can lose the record of a
// lease copy, whose keys would then never expire. The audit finds such copies.
const (
	auditors      = 2 // the first routers with a unified port; more would only repeat the work
	auditInterval = 30 * time.Second
	auditPause    = time.Millisecond // after each copy
)

func (r *router) isAuditor() bool {
	endpoints := r.cluster.Endpoints(nil)
	return slices.ContainsFunc(r.self.Ports, func(p topology.Port) bool {
		return p.Shard == nil && slices.Index(endpoints, p.Address) < auditors
	})
}

// auditLeaseCopies audits each shard in turn, until ctx ends.
func (r *router) auditLeaseCopies(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(auditInterval):
		}
		for _, s := range r.shards {
			if s.Shard != r.cluster.Default() && s.client.View().Healthy {
				_ = s.endUnrecordedCopies(ctx) // the next round tries again
			}
		}
	}
}

// endUnrecordedCopies is safe because a copy is recorded before it is made and
// forgotten after it has ended, and the owner is asked after the holder.
func (s *shard) endUnrecordedCopies(ctx context.Context) error {
	for from := int64(math.MinInt64); ; from++ {
		held, err := parseCopies(s.readLatest(ctx, shardapi.OpHeldCopies, codec.AppendInt(nil, from)))
		for _, c := range held {
			c.Shard, from = s.Name, c.ID
			if err := s.endIfUnrecorded(ctx, c); err != nil {
				return err
			}
			time.Sleep(auditPause)
		}
		if len(held) == 0 || from == math.MaxInt64 {
			return err
		}
	}
}

func (s *shard) endIfUnrecorded(ctx context.Context, c shardapi.LeaseCopy) error {
	for _, lender := range s.router.cluster.Lenders(s.Shard) {
		if recorded, err := s.router.shards[lender].copiesOf(ctx, c.ID); err != nil || slices.Contains(recorded, c) {
			return err
		}
	}
	return errorOf(s.client.Do(ctx, shardapi.OpLeaseEndCopy, c.Append(nil), housekeeping()))
}
