package scenario

import (
	"context"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
)

func leaderKilled() Scenario {
	return leaseFailover("leader-killed", "is killed", 300*time.Millisecond,
		func(_ context.Context, s *Stage, leader Process) error { return s.Kill(leader) })
}

func leaderPaused() Scenario {
	return leaseFailover("leader-paused", "is paused for 10 s", 600*time.Millisecond,
		func(ctx context.Context, s *Stage, leader Process) error { return s.Pause(ctx, 10*time.Second, leader) })
}

func leaderStopped() Scenario {
	return leaseFailover("leader-stopped", "is told to stop", 50*time.Millisecond,
		func(_ context.Context, s *Stage, leader Process) error { return s.Stop(leader) })
}

func leaseFailover(name, fate string, gapTarget time.Duration, fault func(context.Context, *Stage, Process) error) Scenario {
	return Scenario{
		Name:  name,
		About: "halfway through the flood, the lease shard's leader " + fate,
		Script: func(ctx context.Context, s *Stage) error {
			leader, err := s.LeaderAt(ctx, s.Plan.Calm+s.Plan.Flood/2, "leases")
			if err != nil {
				return err
			}
			return fault(ctx, s, leader)
		},
		Judge: func(r *report.Report) {
			leases := r.Seconds.Flow(record.Leases)
			r.CheckTime(report.Target, "longest gap in lease writes", leases.LongestGap, gapTarget)
			r.CheckNone(report.Target, "failed renewals", leases.Offered-leases.Stored)
			r.CheckNone(report.Target, record.WatchBreaks, r.Counts[record.WatchBreaks])
		},
	}
}
