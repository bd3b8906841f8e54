package scenario

import (
	"context"
	"fmt"
	"time"

	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/testkit/drill/actor"
	"example.com/keyspace.git/internal/testkit/drill/objects"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
)

func badRollout() Scenario {
	return Scenario{
		Name:  "bad-rollout",
		About: "crash-looping pods flood the store with events while every node renews its lease",
		Judge: judgeRollout,
	}
}

func judgeRollout(r *report.Report) {
	events := r.Seconds.Flow(record.Events)
	r.CheckShare(report.Target, "events stored", events.Success(), 1)
	r.CheckTime(report.Target, "event write p99", events.Write.Percentile(99), 50*time.Millisecond)
	r.CheckTime(report.Target, "event delivery p99", events.Delivery.Percentile(99), 100*time.Millisecond)
	judgeQuietTenant(r)
}

// longRollout is the bad rollout as it is after an hour, once its first events have expired.
func longRollout() Scenario {
	const compactions, snapshots = "compactions of the event shard", "snapshots saved by event replicas"
	return Scenario{
		Name:  "long-rollout",
		About: "a bad rollout whose events live 10 s, so that they expire as fast as they arrive, and compactions and snapshots fall due",
		Shape: func(p *plan.Plan) { p.Flood, p.FloodTTL = 90*time.Second, 10*time.Second },
		Script: func(ctx context.Context, s *Stage) error {
			last := map[string]adminapi.ReplicaStatus{}
			for at := s.Plan.Calm; at <= s.Plan.FloodEnd(); at += time.Second {
				status, err := s.DescribeAt(ctx, at)
				if err != nil {
					return err
				}
				for _, shard := range status.Shards {
					for _, r := range shard.Replicas {
						if shard.Name != "events" || !r.Voting() {
							continue
						}
						before, seen := last[r.ID]
						if last[r.ID] = r; seen && r.SnapshotBytes != before.SnapshotBytes {
							s.Recorder.Count(snapshots, 1)
							s.Mark(r.ID + " saved a snapshot")
						}
						if seen && r.Role == "leader" && r.CompactRevision != before.CompactRevision {
							s.Recorder.Count(compactions, 1)
						}
					}
				}
			}
			return nil
		},
		Judge: func(r *report.Report) {
			judgeRollout(r)
			r.Check(report.Target, "the event shard is compacted during the flood", fmt.Sprint(r.Counts[compactions], " times"), r.Counts[compactions] > 0)
			r.Check(report.Target, "event replicas save at least 3 snapshots", fmt.Sprint(r.Counts[snapshots]), r.Counts[snapshots] >= 3)
		},
	}
}

func rolloutParts(p *plan.Plan) []Part {
	workloads := workloadPart()
	if p.OtherObjects > 0 {
		workloads.Actors = append(workloads.Actors, &actor.Ballast{Count: p.OtherObjects})
	}
	return []Part{leasePart(), workloads, {"events", []actor.Actor{eventFlood(p), quietTenant(p)}}}
}

// leasePart has a process to itself, so that no other load's garbage or goroutines are in its latency.
func leasePart() Part { return Part{leasePartName, []actor.Actor{&actor.NodeLeases{}, &actor.Probe{}}} }

const leasePartName = "leases"

func workloadPart() Part { return Part{"workloads", []actor.Actor{&actor.NodeStatus{}, &actor.Pods{}}} }

func eventFlood(p *plan.Plan) *actor.Flood {
	flood := &actor.Flood{
		Flow: record.Events, Resource: plan.Events, Kind: objects.Event(), TTL: p.FloodTTL,
		Tenant: "rollout", Namespaces: p.Namespaces, Skew: 1.1,
		Schedule: actor.Steady(p.Calm, p.FloodEnd(), p.EventRate), PeakRate: p.EventRate,
	}
	if p.Calls != plan.WritesOnly {
		flood.Patches, flood.UpdateShare = true, plan.PatchShare
	}
	return flood
}

// quietTenant goes in the flood's part, so that it shares the flood's connections as it would behind an apiserver.
func quietTenant(p *plan.Plan) *actor.Flood {
	return &actor.Flood{
		Flow: record.Quiet, Resource: plan.Events, Kind: objects.Event(), TTL: plan.EventTTL,
		Tenant: "quiet", Namespaces: 1,
		Schedule: actor.Steady(p.Calm, p.FloodEnd(), p.QuietRate), PeakRate: p.QuietRate,
	}
}
