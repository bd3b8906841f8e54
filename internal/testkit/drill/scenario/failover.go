package scenario

import (
	"context"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
)

// A fault befalls one process.
type fault func(context.Context, *Stage, Process) error

func kill(_ context.Context, s *Stage, p Process) error { return s.Kill(p) }

func pauseFor(d time.Duration) fault {
	return func(ctx context.Context, s *Stage, p Process) error { return s.Pause(ctx, d, p) }
}

// strikeLeader is a script in which a fault befalls a shard's leader halfway through the flood.
func strikeLeader(shard string, strike fault) func(context.Context, *Stage) error {
	return func(ctx context.Context, s *Stage) error {
		leader, err := s.LeaderAt(ctx, s.Plan.Calm+s.Plan.Flood/2, shard)
		if err != nil {
			return err
		}
		return strike(ctx, s, leader)
	}
}

func eventLeaderKilled() Scenario { return eventFailover("event-leader-killed", "is killed", kill) }

func eventLeaderPaused() Scenario {
	return eventFailover("event-leader-paused", "is paused for 5 s", pauseFor(5*time.Second))
}

func eventFailover(name, fate string, strike fault) Scenario {
	s := wholeRollout()
	s.Name, s.About = name, "halfway through the whole rollout, the event shard's leader "+fate
	s.Script, s.OnRig = strikeLeader("events", strike), true
	s.Judge = func(r *report.Report) {
		r.CheckTime(report.Target, "longest gap in event writes", r.Seconds.Flow(record.Events).LongestGap, time.Second)
		r.CheckTime(report.Target, "events not stored for the fault, as a time at the earlier rate,", r.Shortfall(), time.Second)
		r.CheckNone(report.Target, record.Relists, r.Counts[record.Relists])
	}
	return s
}

func leaderKilled() Scenario {
	return leaseFailover("leader-killed", "is killed", 300*time.Millisecond, kill)
}

func leaderPaused() Scenario {
	return leaseFailover("leader-paused", "is paused for 10 s", 600*time.Millisecond, pauseFor(10*time.Second))
}

func leaderStopped() Scenario {
	return leaseFailover("leader-stopped", "is told to stop", 50*time.Millisecond,
		func(_ context.Context, s *Stage, leader Process) error { return s.Stop(leader) })
}

func leaseFailover(name, fate string, gapTarget time.Duration, strike fault) Scenario {
	return Scenario{
		Name:   name,
		About:  "halfway through the flood, the lease shard's leader " + fate,
		Script: strikeLeader("leases", strike), OnRig: true,
		Judge: func(r *report.Report) {
			leases := r.Seconds.Flow(record.Leases)
			r.CheckTime(report.Target, "longest gap in lease writes", leases.LongestGap, gapTarget)
			r.CheckNone(report.Target, "failed renewals", leases.Offered-leases.Stored)
			r.CheckNone(report.Target, record.WatchBreaks, r.Counts[record.WatchBreaks])
		},
	}
}
