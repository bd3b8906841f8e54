package scenario

import (
	"context"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/testkit/drill/actor"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
)

const steadyDeliveryP99 = 20 * time.Millisecond

func steadyState() act {
	return act{
		name: "steady", about: "agents and controllers watch 5,000 pod writes/s", length: 10 * time.Second,
		script: func(ctx context.Context, s *Stage, w window) error {
			return countReplicaMemory(ctx, s, w.to-time.Second)
		},
		judge: func(r *report.Report, w window) {
			w.checkTime(r, "pod delivery p99", podDelivery(w.of(r), 99), steadyDeliveryP99)
			resident, held := r.Counts[replicaResident], r.Counts[replicaHeld]
			ratio := float64(resident) / float64(held)
			r.Check(report.Target, w.name+": a pod replica is resident in at most 1.4 times its data",
				fmt.Sprintf("%.2f times %d MB", ratio, held/1e6), ratio <= 1.4)
		},
	}
}

func podLists() act {
	return act{
		name: "pod-lists", about: "one client lists every pod, and then reads single pages", length: 75 * time.Second,
		parts: func(_ *plan.Plan, w window) []Part {
			return []Part{{"lister", []actor.Actor{&actor.Lister{From: w.from, To: w.to - 2*time.Second}}}}
		},
		judge: func(r *report.Report, w window) {
			w.checkAllDone(r, actor.StreamedList, 20*time.Second)
			w.checkAllDone(r, actor.FullList, 20*time.Second)
			w.checkAllDone(r, actor.CurrentPages, 100*time.Millisecond)
			w.checkAllDone(r, actor.PastPages, 100*time.Millisecond)
		},
	}
}

func millionWatches() act {
	const (
		growth   = "routers' growth for the watches, bytes"
		resident = "routers' resident growth for the watches, bytes"
		// Memory is read and the shared key written long after creationLimit, so that a slow creation misses only its own check.
		creationLimit = 18 * time.Second
		created       = 40 * time.Second
	)
	return act{
		name: "million-watches", about: "every agent has 18 watches, one of a key that all share", length: 50 * time.Second,
		parts: func(_ *plan.Plan, w window) []Part {
			watches := &actor.ConfigWatches{From: w.from + 2*time.Second, WriteFrom: w.from + created + 2*time.Second, To: w.to - 3*time.Second}
			return []Part{{"config watchers", []actor.Actor{watches}}}
		},
		script: func(ctx context.Context, s *Stage, w window) error {
			var both errgroup.Group
			both.Go(func() error { return countRouterGrowth(ctx, s, growth, w.from, w.from+created) })
			both.Go(func() error { return countResidentGrowth(ctx, s, resident, w) })
			return both.Wait()
		},
		judge: func(r *report.Report, w window) {
			w.checkAllDone(r, actor.ConfigStreams, creationLimit)
			allThere := r.Seconds.Between(w.from, w.from+created).Flow(actor.ConfigStreams).Stored == int64(r.Plan.Nodes)
			each := r.Counts[growth] / int64(r.Plan.Nodes*actor.ConfigWatchesPerNode)
			r.Check(report.Target, w.name+": an idle watch and its share of a stream take under 1 KB", fmt.Sprint(each, " bytes"), allThere && each < 1000)
			each = r.Counts[resident] / int64(r.Plan.Nodes*actor.ConfigWatchesPerNode)
			r.Check(report.Target, w.name+": the routers' resident size grows by under 1 KB for each", fmt.Sprint(each, " bytes"), allThere && 0 < each && each < 1000)
			w.checkAllDone(r, actor.SharedKey, 250*time.Millisecond)
			shared := r.Seconds.Flow(actor.SharedKey)
			last := shared.Delivery.Percentile(100)
			r.Check(report.Target, w.name+": the shared key reaches the last agent within 250 ms",
				fmt.Sprintf("%d deliveries, the last in %s", shared.Delivered, report.Time(last)), shared.Delivered > 0 && last <= 250*time.Millisecond)
		},
	}
}

func stalledWatchers() act {
	const (
		growth = "routers' growth with the lag, bytes"
		stall  = 12 * time.Second
		flow   = "stalled watchers"
	)
	return act{
		name: "stalled-watchers", about: "1,000 watchers stop reading, on the agents' connections", length: 24 * time.Second,
		parts: func(p *plan.Plan, w window) []Part {
			namespace := func(i int) string { return p.PodPrefix(i)[:strings.LastIndexByte(p.PodPrefix(i), '/')+1] }
			stalled := &actor.Followers{
				Flow: flow, Count: 1000 * p.Nodes / plan.FullNodes, Prefix: namespace,
				From: w.from, StallUntil: w.from + stall, To: w.from + stall,
			}
			return []Part{{"workloads", []actor.Actor{stalled}}}
		},
		script: func(ctx context.Context, s *Stage, w window) error {
			return countRouterGrowth(ctx, s, growth, w.from+stall/3, w.from+stall-time.Second)
		},
		judge: func(r *report.Report, w window) {
			during := r.Seconds.Between(w.from, w.from+stall)
			w.checkTime(r, "others' pod delivery p99", podDelivery(during, 99), steadyDeliveryP99)
			// In that time the watchers fall behind by another 4,900 MB.
			r.Check(report.Target, w.name+": routers grow by under 100 MB with the lag", fmt.Sprint(r.Counts[growth]/1e6, " MB"), r.Counts[growth] < 100e6)
			w.checkAllDone(r, flow, stall/3)
		},
	}
}

func relistStorm() act {
	const agents, controllers = "relisting agents", "relisting controllers"
	return act{
		name: "relist-storm", about: "every agent and ten controllers list their pods at once", length: 60 * time.Second,
		parts: func(p *plan.Plan, w window) []Part {
			relist := func(flow string, count int, prefix func(int) string) Part {
				return Part{flow, []actor.Actor{&actor.Followers{Flow: flow, Count: count, Prefix: prefix, From: w.from, To: w.from, List: true}}}
			}
			return []Part{relist(agents, p.Nodes, p.PodPrefix), relist(controllers, 10, everyPod(p))}
		},
		judge: func(r *report.Report, w window) {
			w.checkAllDone(r, agents, 60*time.Second)
			w.checkAllDone(r, controllers, 180*time.Second)
			w.checkZero(r, actor.ListsBegunAgain, r.Counts[actor.ListsBegunAgain])
			storm := r.Seconds.Between(w.from, min(w.to, w.from+time.Second+r.Seconds.Flow(controllers).Write.Percentile(100)))
			w.checkTime(r, "pod write p99", storm.Flow(record.Pods).Write.Percentile(99), 50*time.Millisecond)
		},
	}
}

func separateConnections() act {
	const (
		flow = "connected agents"
		// perProcess stays under a common limit of 20,000 open files, in the drill and in each of four routers.
		perProcess = 15_000
		listing    = 20 * time.Second
	)
	return act{
		name: "separate-connections", about: "every agent lists and watches on a connection of its own", length: listing + 10*time.Second,
		cluster: `lanes:
  - {name: leases, shards: [leases]}
  - {name: events, shards: [events]}
  - {name: main, shards: [pods, nodes, default], unified: true, routers: 4}
`,
		parts: func(p *plan.Plan, w window) (parts []Part) {
			for first := 0; first < p.Nodes; first += perProcess {
				parts = append(parts, Part{flow, []actor.Actor{&actor.Followers{
					Flow: flow, Count: min(perProcess, p.Nodes-first), Prefix: func(i int) string { return p.PodPrefix(first + i) },
					From: w.from, To: w.to, List: true, Connection: actor.Idle,
				}}})
			}
			return parts
		},
		judge: func(r *report.Report, w window) {
			w.checkAllDone(r, flow, listing)
			w.checkTime(r, "their delivery p99", r.Seconds.Between(w.from+listing, w.to).Flow(flow).Delivery.Percentile(99), steadyDeliveryP99)
			w.checkNone(r, record.WatchBreaks)
		},
	}
}
