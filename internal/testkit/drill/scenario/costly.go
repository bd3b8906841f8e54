package scenario

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/actor"
	"example.com/keyspace.git/internal/testkit/drill/objects"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
)

// A costlyLoad is a client whose requests cost the store far more than their own bytes, beside the renewals.
// Its figures are for the full size. Rates shrink with the plan, and callers down to a quarter.
type costlyLoad struct {
	name, about string
	resource    plan.Resource
	rate        float64
	callers     int
	held        bool // each caller makes one request, in the first third of the flood, and leaves it open
	calls       func(*plan.Plan) (setup, call)
	// bystander is another tenant of the same shard. From halfway on it makes bystanderRate requests a second, which must all succeed.
	bystander func(*plan.Plan) (setup, call)
	// budget is what the shard holds apart from what the load adds, in bytes; 0 for the store's own choice.
	budget func(*plan.Plan) float64
	// addsBytes, unless it is 0, is what each request adds. The load then fills the shard, and must be refused.
	addsBytes float64
	// routerMiB is the most memory that a router should need; 0 for processMiB.
	routerMiB int64
}

type (
	setup = func(context.Context, actor.Store) error
	call  = func(context.Context, actor.Store, int) error
)

const (
	bystanderRate = 10
	processMiB    = 768 // for any replica
)

// CostlyPrefix begins the names of the scenarios in which one client is costly.
const CostlyPrefix = "costly-"

func costlyLoads() (scenarios []Scenario) {
	const leaseBytes, createRate, podRate, grantRate = 700, 10_000, 1000, 100_000
	fixed := func(bytes float64) func(*plan.Plan) float64 { return func(*plan.Plan) float64 { return bytes } }
	// They may all be stored plain, and must then stop short of the reserve, which is the last tenth.
	nodeLeases := func(p *plan.Plan) float64 { return leaseBytes * float64(p.Nodes) / 0.9 }
	for _, load := range []costlyLoad{
		{
			name: "lease-creates", about: "10,000 creates/s beside the node leases fill the lease shard",
			resource: plan.Leases, rate: createRate, budget: nodeLeases, addsBytes: leaseBytes,
			calls: creates(leaseValueBytes, func(p *plan.Plan, n int) string { return fmt.Sprint(p.BesideNodeLeases(), ".", n) }),
		},
		{
			name: "lease-namespaces", about: "10,000 creates/s, each in a new namespace, fill the lease shard",
			resource: plan.Leases, rate: createRate, budget: nodeLeases, addsBytes: leaseBytes,
			calls: creates(leaseValueBytes, func(p *plan.Plan, n int) string { return fmt.Sprint(p.Prefix(plan.Leases), n, "/lease") }),
		},
		{name: "sorted-reads", about: "100 callers read the one lease with the highest revision", resource: plan.Leases, callers: 100, calls: sortedReads},
		{name: "txn-lists", about: "10 callers put a key and list every lease in one Txn", resource: plan.Leases, callers: 10, calls: putsWithLists},
		{name: "range-compares", about: "100 callers compare every lease in a Txn", resource: plan.Leases, callers: 100, calls: rangeCompares},
		{name: "stale-swaps", about: "200 callers lose a swap of a 1.5 MB lease, and read it back", resource: plan.Leases, callers: 200, calls: staleSwaps},
		{name: "hot-lease", about: "100,000 stale swaps/s of one small lease beside the nodes'", resource: plan.Leases, rate: 100_000, calls: hotSwaps},
		{name: "deleted-keys", about: "20 callers send Txns that each compare 200,000 deleted leases 100 times", resource: plan.Leases, callers: 20, calls: comparesOfDeleted},
		{name: "large-gets", about: "200 callers read a 1.5 MB lease", resource: plan.Leases, callers: 200, calls: largeGets},
		{name: "large-puts", about: "100 callers put a 200 KB lease", resource: plan.Leases, callers: 100, calls: puts(200_000)},
		{name: "middling-puts", about: "500 callers put a 15 KB lease", resource: plan.Leases, callers: 500, calls: puts(15_000)},
		{name: "packed-rewrites", about: "50 callers put a 1.5 MB lease that packs to almost nothing with --ignore-value", resource: plan.Leases, callers: 50, calls: packedRewrites},
		{
			name: "lease-rewrites", about: "50 callers put a 1.5 MB lease with --ignore-value",
			resource: plan.Leases, callers: 50, calls: rewrites(plan.Leases, largestValue), budget: fixed(128 << 20),
		},
		{
			name: "history", about: "200 callers put a 1 MB value with --ignore-value",
			resource: plan.ConfigMaps, callers: 200, calls: rewrites(plan.ConfigMaps, 1e6), bystander: smallPuts(plan.ConfigMaps),
			budget: fixed(256 << 20),
		},
		{
			name: "empty-leases", about: "100,000 TTL leases a second are granted, and no key uses them",
			resource: plan.Events, rate: grantRate, calls: grants, bystander: smallPuts(plan.Events), budget: fixed(0), addsBytes: 100,
		},
		{
			name: "unread-watches", about: "6,000 watches from a past revision are never read",
			resource: plan.ConfigMaps, callers: 6000, held: true, calls: unreadWatches, bystander: lists, routerMiB: 384,
		},
		{
			name: "unread-lists", about: "one client sends 1,000 lists and reads nothing",
			resource: plan.ConfigMaps, callers: 1000, held: true, calls: unreadLists, bystander: lists, routerMiB: 1024,
		},
		{
			name: "pods", about: "a Deployment fills the pod shard, and its first pods must still be marked and deleted",
			resource: plan.Pods, rate: podRate, bystander: podDeletions, addsBytes: podBytes,
			calls:  creates(podBytes, podOfDeployment),
			budget: func(p *plan.Plan) float64 { return float64(bystanderCalls(p)) * podBytes },
		},
	} {
		scenarios = append(scenarios, load.scenario())
	}
	return append(scenarios, sharedConnections(), falseRenewals(), eventUpdates())
}

func size(p *plan.Plan) float64 { return float64(p.Nodes) / plan.FullNodes }

func bystanderCalls(p *plan.Plan) int { return 1 + int(bystanderRate*p.Flood.Seconds()/2) }

// budgetBytes leaves room for a fifth of what the load adds.
func (l costlyLoad) budgetBytes(p *plan.Plan) float64 {
	return max(1<<20, l.budget(p)+l.addsBytes*l.rate*size(p)*p.Flood.Seconds()/5)
}

// rateFor is high enough, even in a short flood, to fill the budget before the bystander begins.
func (l costlyLoad) rateFor(p *plan.Plan) float64 {
	if l.addsBytes == 0 {
		return l.rate * size(p)
	}
	return max(l.rate*size(p), 2.5*l.budgetBytes(p)/l.addsBytes/p.Flood.Seconds())
}

func (l costlyLoad) scenario() Scenario {
	s := Scenario{Name: CostlyPrefix + l.name, About: l.about, Shape: shapeCostly}
	if l.budget != nil {
		s.Budget = func(p *plan.Plan) (string, int64) { return l.resource.Shard(), int64(l.budgetBytes(p)) }
	}
	s.Parts = func(p *plan.Plan) []Part {
		offender := &actor.Calls{
			Flow: record.Offender, Resource: l.resource, Held: l.held,
			Schedule: actor.Schedule{From: p.Calm, To: p.FloodEnd()}, Callers: int(float64(l.callers) * max(0.25, size(p))),
		}
		if offender.Setup, offender.Call = l.calls(p); l.rate > 0 {
			offender.Schedule = actor.Steady(p.Calm, p.FloodEnd(), l.rateFor(p))
		} else if l.held {
			offender.Schedule = actor.Steady(p.Calm, p.Calm+p.Flood/3, float64(offender.Callers)/(p.Flood/3).Seconds())
		}
		parts := []Part{leasePart(), {"offender", []actor.Actor{offender}}}
		if l.bystander != nil {
			other := &actor.Calls{Flow: record.Bystander, Resource: l.resource, Schedule: actor.Steady(p.Calm+p.Flood/2, p.FloodEnd(), bystanderRate)}
			other.Setup, other.Call = l.bystander(p)
			parts = append(parts, Part{"bystander", []actor.Actor{other}})
		}
		return parts
	}
	s.Judge = func(r *report.Report) {
		judgeCostly(r)
		checkLargest(r, "router", "abcdefghijklmnopqrstuvwxyz", cmp.Or(l.routerMiB, processMiB))
		checkLargest(r, "replica", "0123456789", processMiB)
		if refused := r.Flows[record.Offender].Refused; l.addsBytes > 0 {
			r.Check(report.Target, "the offender is refused", fmt.Sprint(refused, " times"), refused > 0)
		}
		if l.bystander != nil {
			r.CheckShare(report.Target, "the bystander's requests served", r.Flows[record.Bystander].Success, 1)
		}
	}
	return s
}

func shapeCostly(p *plan.Plan) {
	p.Calm, p.Flood, p.Recovery, p.GateP99 = time.Second, 30*time.Second, time.Second, 25*time.Millisecond
	p.PodsPerNode, p.PodRate, p.EventRate, p.QuietRate = 0, 0, 0, 0
	p.Calls = plan.WritesOnly
	p.WatchAllLeases = true // so what the offender writes comes down the same stream as the renewals
}

func judgeCostly(r *report.Report) {
	r.CheckShare(report.Target, "lease renewals stored", r.Flows[record.Leases].Success, 0.9999)
}

// checkLargest checks the memory of the processes whose IDs have one of the endings.
func checkLargest(r *report.Report, kind, endings string, limitMiB int64) {
	var largest string
	processes := r.Seconds.Store()
	for name, usage := range processes {
		if strings.ContainsAny(name[len(name)-1:], endings) && usage.ResidentBytes > processes[largest].ResidentBytes {
			largest = name
		}
	}
	if bytes := processes[largest].ResidentBytes; largest != "" {
		r.Check(report.Target, fmt.Sprintf("no %s above %d MiB", kind, limitMiB), fmt.Sprintf("%s: %d MiB", largest, bytes>>20), bytes>>20 <= limitMiB)
	}
}

func sharedConnections() Scenario {
	return Scenario{
		Name: CostlyPrefix + "neighbour", About: "another tenant sends 100,000 updates/s to the lease shard on the renewals' own connections",
		Shape: shapeCostly, Judge: judgeCostly,
		Parts: func(p *plan.Plan) []Part {
			part := leasePart()
			part.Actors = append(part.Actors, updateFlood(p, plan.Leases, objects.Lease(), 100_000, 20_000))
			return []Part{part}
		},
	}
}

func falseRenewals() Scenario {
	return Scenario{
		Name: CostlyPrefix + "swaps", About: "300,000 updates/s of 250,000 small leases beside the nodes', each of which looks like a renewal",
		Judge: judgeCostly,
		Shape: func(p *plan.Plan) {
			shapeCostly(p)
			p.Calm += plan.RenewInterval // so that every node has renewed
		},
		Parts: func(p *plan.Plan) []Part {
			flood := updateFlood(p, plan.Leases, objects.Lease(), 300_000, 250_000)
			flood.Root = p.BesideNodeLeases() + "."
			return []Part{leasePart(), {"offender", []actor.Actor{flood}}}
		},
	}
}

func eventUpdates() Scenario {
	return Scenario{
		Name: CostlyPrefix + "updates", About: "150,000 updates/s of 200,000 events, which on the rig with --disk 3072 would soon fill the disk",
		Shape: shapeCostly, Judge: judgeCostly,
		Parts: func(p *plan.Plan) []Part {
			return []Part{leasePart(), {"offender", []actor.Actor{updateFlood(p, plan.Events, objects.Event(), plan.FullEventRate, 200_000)}}}
		},
	}
}

func updateFlood(p *plan.Plan, resource plan.Resource, kind objects.Kind, rate, keys float64) *actor.Flood {
	return &actor.Flood{
		Flow: record.Offender, Resource: resource, Kind: kind, Tenant: "offender", Namespaces: 1, Keys: 1 + int64(keys*size(p)),
		Schedule: actor.Steady(p.Calm, p.FloodEnd(), rate*size(p)), PeakRate: rate * size(p),
	}
}
