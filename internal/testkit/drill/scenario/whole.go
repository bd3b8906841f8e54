package scenario

import (
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/actor"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
)

const (
	clients = 2
	// allPodWatchers on each client take the apiservers' place, if the calls are plan.WritesOnly.
	allPodWatchers = 3
)

// WholeRollout is the name of the scenario that the headline is taken with.
const WholeRollout = "whole-rollout"

func wholeRollout() Scenario {
	return Scenario{
		Name:  WholeRollout,
		About: "one tenant's flood of events, beside renewals, node statuses, and thousands of pod writes a second with all their watchers",
		Shape: func(p *plan.Plan) {
			shapeSharedFlood(p)
			_, podFactor := drawMix(p)
			p.PodsPerNode, p.PodRate = 1, p.PodRate*podFactor
		},
		Parts: func(p *plan.Plan) []Part {
			parts := append(sharedFloodParts(p), clientWorkloads(p, func() actor.Actor { return &actor.Pods{Brief: true} })...)
			if p.Calls != plan.WritesOnly {
				return parts
			}
			for client := range p.Clients {
				parts = append(parts, Part{onClient("controllers", client), []actor.Actor{
					&actor.Followers{Flow: record.AllPods, Count: allPodWatchers, Prefix: everyPod(p), To: p.FloodEnd(), Busy: true},
				}})
			}
			return parts
		},
		Judge: func(r *report.Report) {
			judgeSharedFlood(r)
			r.CheckTime(report.Target, "pod delivery p99", podDelivery(r.Seconds, 99), 100*time.Millisecond)
		},
	}
}

func eventsAndLeases() Scenario {
	return Scenario{
		Name:  "events-and-leases",
		About: "the whole rollout without its pods and node statuses",
		Shape: func(p *plan.Plan) {
			shapeSharedFlood(p)
			p.PodsPerNode, p.PodRate = 0, 0
		},
		Parts: sharedFloodParts,
		Judge: judgeSharedFlood,
	}
}

func shapeSharedFlood(p *plan.Plan) {
	p.Clients, p.Varied, p.Namespaces = clients, true, 1
	p.Calm, p.Flood, p.Recovery = 2*time.Second, 15*time.Second, time.Second
}

// drawMix returns what the seed decides: the share of updates among events that have no gets, and a factor for the pod rate.
func drawMix(p *plan.Plan) (updateShare, podFactor float64) {
	random := rand.New(rand.NewPCG(p.Seed, 0))
	return 0.05 + 0.2*random.Float64(), 4 + 1.5*random.Float64()
}

// clientWorkloads gives each client the statuses of its share of the nodes, and an actor for its share of the pods.
func clientWorkloads(p *plan.Plan, pods func() actor.Actor) (parts []Part) {
	for client := range p.Clients {
		parts = append(parts, Part{onClient("workloads", client), forPlan(p.ForClient(client), &actor.NodeStatus{Brief: p.RestartApiservers == 0}, pods())})
	}
	return parts
}

// sharedFloodParts gives each client half of one flood. The first also watches all of it.
func sharedFloodParts(p *plan.Plan) []Part {
	parts := []Part{leasePart()}
	from, to := p.SurgeTimes()
	for client := range p.Clients {
		flood, quiet, rate := eventFlood(p), quietTenant(p), p.EventRate/float64(p.Clients)
		if flood.Writer, flood.Writers = client, p.Clients; !flood.Patches {
			flood.UpdateShare, _ = drawMix(p)
		}
		flood.PeakRate, flood.MaxInFlight = rate*max(1, p.Surge), int(rate)
		flood.Schedule.Rate = func(at time.Duration) float64 {
			if p.Surge > 0 && at >= from && at < to {
				return rate * p.Surge
			}
			return rate
		}
		quiet.Tenant, quiet.Schedule = fmt.Sprint("quiet", client, "-"), actor.Steady(p.Calm, p.FloodEnd(), p.QuietRate/float64(p.Clients))
		parts = append(parts, Part{onClient("events", client), []actor.Actor{flood, quiet}})
	}
	return parts
}

func onClient(name string, client int) string { return fmt.Sprint(name, "-", client+1) }

func forPlan(p *plan.Plan, actors ...actor.Actor) []actor.Actor {
	for i, a := range actors {
		actors[i] = actor.WithPlan(p, a)
	}
	return actors
}

func judgeSharedFlood(r *report.Report) {
	r.CheckNone(report.Target, record.Relists, r.Counts[record.Relists])
	if r.Plan.Surge == 0 {
		judgeRollout(r)
		return
	}
	events := r.Seconds.Flow(record.Events)
	r.CheckNone(report.Target, "events timed out", events.Unknown)
	r.CheckTime(report.Target, "event refusal p99", events.Refusal.Percentile(99), 100*time.Millisecond)
	judgeQuietTenant(r)
	after, recovered := r.BackToNormal()
	r.Check(report.Target, "back to normal within 2 s of the surge", r.Recovery(), recovered && after <= 2*time.Second)
}
