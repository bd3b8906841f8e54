package scenario

import (
	"time"

	"example.com/keyspace.git/internal/testkit/drill/actor"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
)

// At plan.FullNodes, a cluster with no flood of events has this many apiservers, and its largest job makes this many pods a minute.
const (
	calmApiservers   = 16
	jobPodsPerMinute = 50_000
)

// apiserverParts gives each client its share of the apiservers' watches. As in kube-apiserver, each has a connection to itself.
func apiserverParts(p *plan.Plan) (parts []Part) {
	if p.Calls == plan.WritesOnly {
		return nil
	}
	machines := max(1, p.Clients)
	for client := range min(machines, p.Apiservers) {
		part := Part{Name: onClient("apiservers", client)}
		for _, r := range plan.Cached() {
			watches := actor.Followers{
				Flow: record.Cache(string(r)), Resource: r, Count: (p.Apiservers + machines - 1 - client) / machines,
				Prefix: func(int) string { return p.CachedPrefix(r) }, To: p.Length(), Busy: true, Connection: actor.Lasting,
			}
			if p.ClientV3 && watches.Count == 1 {
				watches.Connection = actor.Shared // with its own writes of that resource
			}
			if r == plan.Pods {
				watches.ReadRate = p.ReadRate * float64(watches.Count) / float64(p.Apiservers)
			}
			if at := p.RestartApiservers; at > 0 {
				restarted := watches
				watches.To, restarted.From, restarted.List, restarted.Flow = at, at, true, record.Restarted
				if r == plan.Pods {
					restarted.ListFlow = record.PodLists
				}
				part.Actors = append(part.Actors, &restarted)
			}
			part.Actors = append(part.Actors, &watches)
		}
		parts = append(parts, part)
	}
	return parts
}

func shapeWithoutEvents(p *plan.Plan) {
	p.Clients, p.EventRate, p.QuietRate = clients, 0, 0
	p.Apiservers = max(clients, calmApiservers*p.Nodes/plan.FullNodes)
	p.Calm, p.Flood, p.Recovery = 2*time.Second, 15*time.Second, time.Second
}

func jobWriteRate(p *plan.Plan) float64 {
	return jobPodsPerMinute * actor.JobPodWrites / 60.0 * size(p)
}

func podJob() Scenario {
	return Scenario{
		Name:  "pod-job",
		About: "a job makes and deletes 50,000 pods a minute at full scale, with ten writes of each, while 16 apiservers watch",
		Shape: func(p *plan.Plan) {
			shapeWithoutEvents(p)
			p.PodsPerNode, p.PodRate = 0, jobWriteRate(p)
		},
		Parts: func(p *plan.Plan) []Part {
			return append(clientWorkloads(p, func() actor.Actor { return &actor.Job{} }), leasePart())
		},
		Judge: func(r *report.Report) {
			r.CheckShare(report.Target, "pod writes stored", r.Flows[record.Pods].Success, 1)
			r.CheckTime(report.Target, "pod delivery p99", podDelivery(r.Seconds, 99), 50*time.Millisecond)
			r.CheckTime(report.Target, "the latest pod delivery", podDelivery(r.Seconds, 100), time.Second)
			r.CheckNone(report.Target, record.Relists, r.Counts[record.Relists])
		},
	}
}

func apiserversRestarted() Scenario {
	return Scenario{
		Name:  "apiservers-restarted",
		About: "16 apiservers at full scale all restart at once, and list and watch every Lease, node and pod",
		Shape: func(p *plan.Plan) {
			shapeWithoutEvents(p)
			p.RestartApiservers, p.Flood = p.Calm, 30*time.Second
		},
		Parts: func(p *plan.Plan) []Part {
			return append(clientWorkloads(p, func() actor.Actor { return &actor.Pods{Brief: true} }), leasePart())
		},
		Judge: func(r *report.Report) {
			window{name: "the restart"}.checkAllDone(r, record.Restarted, r.Plan.Flood)
			r.CheckNone(report.Target, actor.ListsBegunAgain, r.Counts[actor.ListsBegunAgain])
			r.CheckTime(report.Target, "pod write p99", r.Flood().Flow(record.Pods).Write.Percentile(99), 50*time.Millisecond)
		},
	}
}
