package scenario

import (
	"slices"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/actor"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
)

// apiserverSeats is the requests that kube-apiserver serves at once by default, which a flood can borrow nearly all of.
const apiserverSeats = 600

func stockRollout() Scenario {
	return Scenario{
		Name:                "stock-rollout",
		About:               "a bad rollout through 8 apiservers that call as kube-apiserver does: over clientv3, with 600 events in flight each, waiting for TTL leases",
		ProcessPerApiserver: true,
		Shape: func(p *plan.Plan) {
			const apiservers, fullReadRate = 8, 200
			shapeStockApiservers(p, min(apiservers, p.Apiservers))
			p.EventRate, p.PodsPerNode, p.ReadRate = 60_000*size(p), 1, max(10, fullReadRate*size(p))
		},
		Parts: func(p *plan.Plan) []Part {
			return append(sharedFloodParts(p), clientWorkloads(p, func() actor.Actor { return &actor.Pods{Brief: true} })...)
		},
		Judge: func(r *report.Report) {
			events := r.Seconds.Flow(record.Events)
			r.CheckShare(report.Target, "events stored", events.Success(), 1)
			r.CheckTime(report.Target, "event write p99", events.Write.Percentile(99), 100*time.Millisecond)
			r.CheckShare(report.Target, "consistent reads served", r.Flows[record.ConsistentReads].Success, 1)
			r.CheckTime(report.Target, "pod delivery p99", podDelivery(r.Seconds, 99), 100*time.Millisecond)
		},
	}
}

func shapeStockApiservers(p *plan.Plan, apiservers int) {
	shapeSharedFlood(p)
	p.Apiservers, p.Varied, p.Staggered = apiservers, false, true
	p.ClientV3, p.Seats, p.WaitForGrants = true, apiserverSeats, true
}

// joinByClient makes one part of all those that are on the same client.
func joinByClient(parts []Part) (joined []Part) {
	for _, part := range parts {
		if part.Name != leasePartName {
			part.Name = onClient("apiserver", part.Machine())
		}
		i := slices.IndexFunc(joined, func(other Part) bool { return other.Name == part.Name })
		if i < 0 {
			joined = append(joined, part)
		} else {
			joined[i].Actors = append(joined[i].Actors, part.Actors...)
		}
	}
	return joined
}
