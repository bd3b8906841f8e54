package scenario

import (
	"example.com/keyspace.git/internal/testkit/drill/actor"
	"example.com/keyspace.git/internal/testkit/drill/objects"
	"example.com/keyspace.git/internal/testkit/drill/plan"
)

// otherFloods reach the leases by another way than the event shard's own port.
func otherFloods() []Scenario {
	return []Scenario{
		floodOf("lease-flood", "one tenant floods the lease shard itself, with 100,000 writes/s at full scale", plan.Leases, objects.Lease(), 2.0/3),
		floodOf("default-flood", "one tenant floods the default shard", plan.ConfigMaps, objects.Event(), 1),
		{
			Name:  "pod-flood",
			About: "the flood is of pod status updates, as many bytes a second as a flood of events",
			Shape: func(p *plan.Plan) { p.PodRate, p.EventRate = p.EventRate/10, 0 },
		},
		{
			Name:    "unified-port",
			About:   "leases and the flood share the unified port's routers; only the promises apply, not the gate",
			Cluster: "lanes: [{name: main, unified: true}]",
		},
		{
			Name:    "one-connection",
			About:   "leases and a third of the flood share one connection; only the promises apply, not the gate",
			Cluster: "lanes: [{name: main, unified: true, routers: 1}]",
			Shape:   func(p *plan.Plan) { p.Connections, p.EventRate = 1, p.EventRate/3 },
			Parts: func(p *plan.Plan) []Part {
				return []Part{workloadPart(), {"apiserver", []actor.Actor{&actor.NodeLeases{}, eventFlood(p), quietTenant(p)}}}
			},
		},
	}
}

// floodOf puts one tenant's flood of another resource, at a share of the event rate, in place of the events.
func floodOf(name, about string, resource plan.Resource, kind objects.Kind, share float64) Scenario {
	return Scenario{
		Name: name, About: about,
		Parts: func(p *plan.Plan) []Part {
			rate := share * p.EventRate
			return []Part{leasePart(), workloadPart(), {"flood", []actor.Actor{&actor.Flood{
				Flow: "flood of " + string(resource), Resource: resource, Kind: kind, Tenant: "flood", Namespaces: 1,
				Schedule: actor.Steady(p.Calm, p.FloodEnd(), rate), PeakRate: rate,
			}}}}
		},
	}
}
