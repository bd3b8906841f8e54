package scenario

import (
	"time"

	"example.com/keyspace.git/internal/testkit/drill/actor"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
)

// largestCluster is, at twice the full scale, the most that Keyspace is built for. Drills on several machines share it.
func largestCluster() Scenario {
	const podsPerNode, otherObjectsPerNode = 20, 62
	return Scenario{
		Name:  "largest-cluster",
		About: "at --scale 2, 120,000 nodes with 2.4 million pods among 10 million objects get the flood and the pod job at once, while 32 apiservers watch",
		Shape: func(p *plan.Plan) {
			p.Clients, p.PodsPerNode, p.OtherObjects = 1, podsPerNode, otherObjectsPerNode*p.Nodes
			p.EventRate, p.Apiservers = p.EventRate/2, max(1, calmApiservers*p.Nodes/plan.FullNodes)
			p.Flood = 10 * time.Minute
		},
		Parts: func(p *plan.Plan) []Part {
			job := *p
			job.PodRate = jobWriteRate(p)
			return []Part{
				leasePart(),
				{"workloads", forPlan(p.ForClient(0), &actor.NodeStatus{}, &actor.Pods{Large: true})},
				{"objects", []actor.Actor{&actor.Ballast{Count: p.OtherObjects}}},
				{"job", forPlan(&job, &actor.Job{})},
				{"events", []actor.Actor{eventFlood(p), quietTenant(p)}},
			}
		},
		Judge: func(r *report.Report) {
			judgeRollout(r)
			r.CheckShare(report.Target, "pod writes stored", r.Flows[record.Pods].Success, 1)
			r.CheckTime(report.Target, "the latest pod delivery", podDelivery(r.Seconds, 100), time.Second)
			r.CheckNone(report.Target, record.Relists, r.Counts[record.Relists])
			if r.Plan.RestartApiservers > 0 {
				window{name: "the restart"}.checkAllDone(r, record.PodLists, time.Minute)
				r.CheckNone(report.Target, actor.ListsBegunAgain, r.Counts[actor.ListsBegunAgain])
			}
		},
	}
}
