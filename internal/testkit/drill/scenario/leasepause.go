package scenario

import (
	"context"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/plan"
)

// leaseShardPaused shows that the drill can fail.
func leaseShardPaused() Scenario {
	const pause = 45 * time.Second
	return Scenario{
		Name:  "lease-shard-paused",
		About: "every lease replica is paused for 45 s, so nodes die and pods are evicted: this drill must fail",
		Shape: func(p *plan.Plan) { p.Flood = pause + 5*time.Second },
		Script: func(ctx context.Context, s *Stage) error {
			replicas, err := s.ReplicasAt(ctx, s.Plan.Calm, "leases")
			if err != nil {
				return err
			}
			return s.Pause(ctx, pause, replicas...)
		},
	}
}
