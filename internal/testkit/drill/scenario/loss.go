package scenario

import (
	"time"

	"example.com/keyspace.git/internal/testkit/drill/actor"
	"example.com/keyspace.git/internal/testkit/drill/objects"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
)

// The loads here are light, and the same on a rig of any size, since they show what a call waits for and not what it costs.

func lossyRouters() Scenario {
	const apiservers, rate = 32, 300.0
	return Scenario{
		Name:                "lossy-routers",
		About:               "32 apiservers, each with a router of its own, get and swap 300 events a second while their machines lose 0.5% of packets",
		ProcessPerApiserver: true,
		Rig:                 &RigSetup{Routers: apiservers / clients, LossPercent: 0.5, LossAt: []string{"client-1", "client-2"}},
		Shape:               func(p *plan.Plan) { shapeSwaps(p, apiservers) },
		Parts: func(p *plan.Plan) []Part {
			return swapParts(p, func(int) *actor.Swaps {
				return &actor.Swaps{Flow: record.Swaps, Resource: plan.Events, Kind: objects.Event(), Objects: 100, Rate: rate / float64(p.Clients)}
			})
		},
		Judge: func(r *report.Report) { judgeSwaps(r, 50, "median", 2400*time.Microsecond) },
	}
}

func sickApiserver() Scenario {
	return Scenario{
		Name:                "sick-apiserver",
		About:               "two apiservers each get and swap 200 pods a second, while the machine of one loses 20% of packets",
		ProcessPerApiserver: true,
		Rig:                 &RigSetup{Routers: 1, LossPercent: 20, LossAt: []string{"client-2"}},
		Shape:               func(p *plan.Plan) { shapeSwaps(p, clients) },
		Parts: func(p *plan.Plan) []Part {
			return swapParts(p, func(client int) *actor.Swaps {
				swaps := &actor.Swaps{Flow: record.Swaps, Resource: plan.Pods, Kind: objects.Pod(), Objects: 1000, Rate: 200}
				if client%clients == 1 {
					swaps.Flow = record.SickSwaps
				}
				return swaps
			})
		},
		Judge: func(r *report.Report) { judgeSwaps(r, 99, "p99", 10*time.Millisecond) },
	}
}

func shapeSwaps(p *plan.Plan, apiservers int) {
	shapeStockApiservers(p, apiservers)
	p.Load = plan.Load{Nodes: 1000, Apiservers: apiservers, Namespaces: 1}
}

func swapParts(p *plan.Plan, swaps func(client int) *actor.Swaps) []Part {
	parts := []Part{leasePart()}
	for client := range p.Clients {
		parts = append(parts, Part{onClient("swaps", client), forPlan(p.ForClient(client), swaps(client))})
	}
	return parts
}

func judgeSwaps(r *report.Report, percentile float64, name string, limit time.Duration) {
	swaps := r.Seconds.Flow(record.Swaps)
	r.CheckShare(report.Target, "gets and swaps stored", swaps.Success(), 1)
	r.CheckTime(report.Target, name+" of a get and swap", swaps.Write.Percentile(percentile), limit)
}
