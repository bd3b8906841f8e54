package scenario

import (
	"time"

	"keyspace/internal/drill/actor"
	"keyspace/internal/drill/objects"
	"keyspace/internal/drill/plan"
	"keyspace/internal/drill/record"
	"keyspace/internal/drill/report"
)

func badRollout() Scenario {
	return Scenario{
		Name:  "bad-rollout",
		About: "crash-looping pods flood the store with events while every node renews its lease",
		Judge: func(r *report.Report) {
			events, quiet := r.Seconds.Flow(record.Events), r.Seconds.Flow(record.Quiet)
			r.CheckShare(report.Target, "events stored", events.Success(), 1)
			r.CheckTime(report.Target, "event write p99", events.Write.Percentile(99), 50*time.Millisecond)
			r.CheckTime(report.Target, "event delivery p99", events.Delivery.Percentile(99), 100*time.Millisecond)
			r.CheckShare(report.Target, "quiet tenant's events stored", quiet.Success(), 0.999)
			r.CheckTime(report.Target, "quiet tenant's write p99", quiet.Write.Percentile(99), 50*time.Millisecond)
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
func leasePart() Part { return Part{"leases", []actor.Actor{&actor.NodeLeases{}}} }

func workloadPart() Part { return Part{"workloads", []actor.Actor{&actor.NodeStatus{}, &actor.Pods{}}} }

func eventFlood(p *plan.Plan) *actor.Flood {
	return &actor.Flood{
		Flow: record.Events, Resource: plan.Events, Kind: objects.Event(), TTL: plan.EventTTL,
		Tenant: "rollout", Namespaces: p.Namespaces, Skew: 1.1,
		Schedule: actor.Steady(p.Calm, p.FloodEnd(), p.EventRate), PeakRate: p.EventRate,
	}
}

// quietTenant goes in the flood's part, so that it shares the flood's connections as it would behind an apiserver.
func quietTenant(p *plan.Plan) *actor.Flood {
	return &actor.Flood{
		Flow: record.Quiet, Resource: plan.Events, Kind: objects.Event(), TTL: plan.EventTTL,
		Tenant: "quiet", Namespaces: 1,
		Schedule: actor.Steady(p.Calm, p.FloodEnd(), p.QuietRate), PeakRate: p.QuietRate,
	}
}
