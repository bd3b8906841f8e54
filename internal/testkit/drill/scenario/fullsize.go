package scenario

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/testkit/drill/actor"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
)

// The whole cluster, at plan.FullNodes.
const (
	fullObjects     = 4_000_000
	fullPodsPerNode = 20
	fullPodWrites   = 5000
	podControllers  = 2
)

// An act is something that befalls a fully loaded cluster. Loading takes long, so acts can share a run.
type act struct {
	name, about string
	length      time.Duration
	cluster     string
	// parts adds actors. Those of a part named "workloads" join the agents' process and connections.
	parts  func(p *plan.Plan, w window) []Part
	script func(ctx context.Context, s *Stage, w window) error
	judge  func(r *report.Report, w window)
}

// A window is an act's time in the run.
type window struct {
	name     string
	from, to time.Duration
}

func (w window) of(r *report.Report) record.Record { return r.Seconds.Between(w.from, w.to) }

func (w window) checkTime(r *report.Report, name string, measured, limit time.Duration) {
	r.CheckTime(report.Target, w.name+": "+name, measured, limit)
}

func (w window) checkNone(r *report.Report, count string) {
	w.checkZero(r, count, w.of(r).Counts()[count])
}

func (w window) checkZero(r *report.Report, name string, n int64) {
	r.Check(report.Target, w.name+": no "+name, fmt.Sprint(n), n == 0)
}

// checkAllDone checks that every request of a flow succeeded within a limit.
func (w window) checkAllDone(r *report.Report, flow string, limit time.Duration) {
	t := r.Seconds.Flow(flow)
	slowest := t.Write.Percentile(100)
	r.Check(report.Target, fmt.Sprintf("%s: %s done within %s", w.name, flow, report.Time(limit)),
		fmt.Sprintf("%d of %d, in %s", t.Stored, t.Offered, report.Time(slowest)), t.Stored > 0 && t.Stored == t.Offered && slowest <= limit)
}

func fullSizeScenarios() []Scenario {
	acts := []act{
		steadyState(), podLists(), millionWatches(), stalledWatchers(),
		podLeaderKilled(), routerKilled(), routersRestarted(), podReplicaRebuilt(), relistStorm(),
	}
	scenarios := []Scenario{playActs("full-size", "4 million objects go through each of the next nine scenarios in turn", acts...)}
	for _, a := range append(acts, separateConnections()) {
		scenarios = append(scenarios, playActs(a.name, "with 4 million objects, "+a.about, a))
	}
	return scenarios
}

func playActs(name, about string, acts ...act) Scenario {
	each := func(p *plan.Plan, do func(act, window)) {
		from := p.Calm
		for _, a := range acts {
			do(a, window{a.name, from, from + a.length})
			from += a.length
		}
	}
	s := Scenario{Name: name, About: about, Cluster: acts[0].cluster}
	s.Shape = func(p *plan.Plan) {
		p.PodsPerNode, p.PodRate = fullPodsPerNode, fullPodWrites*float64(p.Nodes)/plan.FullNodes
		p.Calls, p.EventRate, p.QuietRate = plan.WritesOnly, 0, 0
		each(p, func(_ act, w window) { p.Flood = w.to - p.Calm })
	}
	s.Parts = func(p *plan.Plan) []Part {
		workloads, others := workloadPart(), []Part{leasePart(), controllerPart(p)}
		each(p, func(a act, w window) {
			if a.parts == nil {
				return
			}
			for _, part := range a.parts(p, w) {
				if part.Name == workloads.Name {
					workloads.Actors = append(workloads.Actors, part.Actors...)
				} else {
					others = append(others, part)
				}
			}
		})
		return append(others, workloads)
	}
	if slices.ContainsFunc(acts, func(a act) bool { return a.script != nil }) {
		s.Script = func(ctx context.Context, stage *Stage) error {
			// Each waits for its own time, so one that overruns does not put the next out of its window.
			scripts, ctx := errgroup.WithContext(ctx)
			each(stage.Plan, func(a act, w window) {
				if a.script != nil {
					scripts.Go(func() error { return a.script(ctx, stage, w) })
				}
			})
			return scripts.Wait()
		}
	}
	s.Judge = func(r *report.Report) {
		each(&r.Plan, func(a act, w window) {
			a.judge(r, w)
			if leases := w.of(r).Flow(record.Leases); len(acts) > 1 { // a quiet act must not hide another's harm
				r.CheckTime(report.Gate, w.name+": lease p99", max(leases.Write.Percentile(99), leases.Delivery.Percentile(99)), r.Plan.GateP99)
			}
		})
	}
	return s
}

// controllerPart holds the controllers that watch every pod, and the objects that are neither pods, nodes nor leases.
func controllerPart(p *plan.Plan) Part {
	return Part{"controllers", []actor.Actor{
		&actor.Ballast{Count: p.OtherObjects + max(0, p.Nodes*fullObjects/plan.FullNodes-p.Nodes*(2+fullPodsPerNode))},
		&actor.Followers{Flow: record.AllPods, Count: podControllers, Prefix: everyPod(p), To: p.FloodEnd()},
	}}
}

func everyPod(p *plan.Plan) func(int) string {
	return func(int) string { return p.Prefix(plan.Pods) }
}

// podDelivery is a percentile of the time from a pod's write to its watchers: the worst of agents', controllers' and apiservers'.
func podDelivery(seconds record.Record, percentile float64) (worst time.Duration) {
	for _, flow := range []string{record.Pods, record.AllPods, record.Cache(string(plan.Pods))} {
		worst = max(worst, seconds.Flow(flow).Delivery.Percentile(percentile))
	}
	return worst
}
