package kubelets

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
	"example.com/keyspace.git/internal/testkit/kubelets/fleet"
	"example.com/keyspace.git/internal/testkit/kubelets/operator"
	"example.com/keyspace.git/internal/testkit/kubelets/plane"
)

// An Act is a case as it was played.
type Act struct {
	Case
	From int `json:"from_s"` // its first second, in the calm before the trouble
	To   int `json:"to_s"`   // the first after it
	// Recovery lasts from the end of the trouble until the nodes, the operator and the servers had all caught up. It is 0 if they never did.
	Recovery  time.Duration  `json:"recovery_ns"`
	Backlog   fleet.Backlog  `json:"backlog"` // at that time, or when the drill gave up
	UndoSteps operator.Steps `json:"undo_steps,omitempty"`
	// These are of the trouble's beginning, its end, and the act's end. Their requests count from the act's beginning.
	Before  plane.Readings `json:"before"`
	AtWorst plane.Readings `json:"at_the_troubles_end"`
	After   plane.Readings `json:"after"`
}

// join adds another part's act of the same case. The servers' readings are of the part that ended last.
func (a *Act) join(other Act) {
	if other.To > a.To {
		a.To, a.Before, a.AtWorst, a.After = other.To, other.Before, other.AtWorst, other.After
	}
	if a.Recovery == 0 || other.Recovery == 0 {
		a.Recovery = 0
	} else {
		a.Recovery = max(a.Recovery, other.Recovery)
	}
	a.Backlog.Add(other.Backlog)
	a.UndoSteps = slices.Clone(a.UndoSteps) // they were the first part's
	a.UndoSteps.Add(other.UndoSteps...)
}

// flood returns the seconds of the trouble.
func (a *Act) flood(all record.Record) record.Record {
	from := time.Duration(a.From)*time.Second + calm
	return all.Between(from, from+a.Flood)
}

// Figures are the main ones of an act. They cover its recovery too, apart from the rates. Each map is by server.
type Figures struct {
	Case string `json:"case"`

	// Each p99 of renewals is the worse of the trouble's and the whole act's.
	LeaseP99          time.Duration `json:"lease_p99_ns"`
	ProbeP99          time.Duration `json:"probe_lease_p99_ns"`
	Renewals          Calls         `json:"renewals"`
	ForwardedRenewals int64         `json:"renewals_forwarded"` // the requests for Leases that gateways did not answer from the store

	StoredRate    float64 `json:"events_stored_per_s"`
	DeliveredRate float64 `json:"events_delivered_per_s"`

	HealthyStatuses  Calls          `json:"healthy_statuses"`
	StartingStatuses Calls          `json:"starting_statuses"`
	Deletions        Calls          `json:"deleted_statuses"`
	RolloutStarts    Calls          `json:"rollout_starting_statuses"`
	RolloutDeletions Calls          `json:"rollout_deleted_statuses"`
	CrashingStatuses Calls          `json:"crashing_statuses"`
	CrashRate        float64        `json:"crashing_statuses_offered_per_s"`
	PatchRate        float64        `json:"status_patches_per_s"`
	Unrelated        Calls          `json:"unrelated_deployments"`
	Undo             Calls          `json:"undo"`
	UndoSteps        operator.Steps `json:"undo_steps,omitempty"` // the Act's, and those that the nodes saw
	// These are of the trouble's last third alone, when a rollout's pods have been made and only crash.
	LateHealthyStatuses Calls `json:"late_healthy_statuses"`
	LateUnrelated       Calls `json:"late_unrelated_deployments"`

	BrokenWatches int64 `json:"watches_broken"`
	Resumes       Calls `json:"resumes"`
	Relists       int64 `json:"relists"`
	ServerLists   int64 `json:"lists_at_apiservers"` // by anybody

	AtFront     Calls `json:"administrator_at_the_nodes_address"`
	AtAPIServer Calls `json:"administrator_at_an_apiserver"`
	Agents      Calls `json:"agents_reads"`

	MemoryBefore map[string]int64   `json:"memory_before_bytes"`
	MemoryPeak   map[string]int64   `json:"memory_peak_bytes"`
	OutOfMemory  int64              `json:"apiservers_out_of_memory"`
	Cores        map[string]float64 `json:"cores"` // busy during the trouble, by role
}

// Calls sum up a flow.
type Calls struct {
	Done    int64         `json:"done"`
	Failed  int64         `json:"failed"`
	Median  time.Duration `json:"p50_ns"`
	P99     time.Duration `json:"p99_ns"`
	Slowest time.Duration `json:"slowest_ns"`
}

func callsOf(t record.Tally) Calls {
	return Calls{t.Stored, t.Refused + t.Unknown, t.Write.Percentile(50), t.Write.Percentile(99), t.Write.Percentile(100)}
}

func (c Calls) String() string {
	return fmt.Sprintf("p50 %s, p99 %s, slowest %s; %d done, %d failed", report.Time(c.Median), report.Time(c.P99), report.Time(c.Slowest), c.Done, c.Failed)
}

// worseP99 returns the worse of a flow's p99 in a flood, and in the longer time around it.
func worseP99(flow string, flood, whole record.Record) time.Duration {
	return max(flood.Flow(flow).Write.Percentile(99), whole.Flow(flow).Write.Percentile(99))
}

// coresIn returns the cores that each role kept busy.
func coresIn(seconds record.Record) map[string]float64 {
	cores := map[string]float64{}
	for name, usage := range seconds.Store() {
		cores[string(plane.RoleOf(name))] += usage.CPU.Seconds() / float64(len(seconds))
	}
	return cores
}

func memoryIn(seconds record.Record) map[string]int64 {
	memory := map[string]int64{}
	for name, usage := range seconds.Store() {
		memory[name] = usage.ResidentBytes
	}
	return memory
}

func (a *Act) figures(all record.Record) Figures {
	whole, flood := all.Between(time.Duration(a.From)*time.Second, time.Duration(a.To)*time.Second), a.flood(all)
	counts, events := whole.Counts(), flood.Flow(record.Events)
	late := flood[len(flood)*2/3:]
	calls := func(flow string) Calls { return callsOf(whole.Flow(flow)) }
	f := Figures{
		Case: a.Name, LeaseP99: worseP99(record.Leases, flood, whole), ProbeP99: worseP99(fleet.ProbeLeases, flood, whole), Renewals: calls(record.Leases),
		StoredRate: float64(events.Stored) / a.Flood.Seconds(), DeliveredRate: float64(events.Delivered) / a.Flood.Seconds(),
		HealthyStatuses: calls(fleet.HealthyStatuses), CrashingStatuses: calls(fleet.CrashingStatuses),
		StartingStatuses: calls(fleet.StartingStatuses), Deletions: calls(fleet.PodDeletions),
		RolloutStarts: calls(fleet.RolloutStarts), RolloutDeletions: calls(fleet.RolloutDeletions),
		LateHealthyStatuses: callsOf(late.Flow(fleet.HealthyStatuses)), LateUnrelated: callsOf(late.Flow(operator.UnrelatedDeployments)),
		CrashRate: float64(flood.Flow(fleet.CrashingStatuses).Offered) / a.Flood.Seconds(),
		PatchRate: float64(flood.Counts()[fleet.StatusPatches]) / a.Flood.Seconds(),
		Unrelated: calls(operator.UnrelatedDeployments), Undo: calls(operator.Undo),
		BrokenWatches: counts[record.WatchBreaks], Resumes: calls(record.Resumes), Relists: counts[record.Relists],
		AtFront: calls(operator.ListsAtFront), AtAPIServer: calls(operator.ListsAtAPIServer), Agents: calls(fleet.AgentReads),
		MemoryBefore: memoryIn(whole.Between(0, calm)), MemoryPeak: memoryIn(whole), OutOfMemory: counts[plane.OutOfMemory], Cores: coresIn(flood),
	}
	if a.Rollout {
		f.UndoSteps = a.undoSteps(whole[min(len(whole), int((calm+a.Flood)/time.Second)):])
	}
	for _, reading := range a.After {
		f.ServerLists += reading.Requests[plane.Lists]
		for key, n := range reading.Requests {
			if strings.HasPrefix(key, "lease ") && key != "lease direct" {
				f.ForwardedRenewals += n
			}
		}
	}
	return f
}

// undoSteps takes the seconds from the undo on. The bad pods are gone by its end, so only their nodes can say when they were stopped.
func (a *Act) undoSteps(seconds record.Record) operator.Steps {
	steps := slices.Clone(a.UndoSteps)
	for second, sample := range seconds {
		after, tally := time.Duration(second)*time.Second, sample.Flows[fleet.RolloutDeletions]
		for name, n := range map[string]int64{"changes of deleted pods on their nodes": tally.Offered, "those changes stored": tally.Stored} {
			if n > 0 {
				steps.Add(operator.Step{Name: name, Count: int(n), First: after, Last: after + time.Second})
			}
		}
	}
	return steps
}

// writeText writes lines with tabs between their columns.
func (a *Act) writeText(w io.Writer, f Figures) {
	recovery := fmt.Sprint("recovered after ", a.Recovery)
	if a.Recovery == 0 {
		recovery = fmt.Sprintf("NOT RECOVERED: %d watches closed, %d statuses and %d Events overdue", a.Backlog.ClosedWatches, a.Backlog.Statuses, a.Backlog.Events)
	}
	fmt.Fprintf(w, "\n%s, %v\t%s\n", a.Name, a.Flood, recovery)
	fmt.Fprintf(w, "  renewals\t%v; %d forwarded\n", f.Renewals, f.ForwardedRenewals)
	fmt.Fprintf(w, "  lease p99\t%s\n", leaseP99s(f.LeaseP99, f.ProbeP99))
	fmt.Fprintf(w, "  a second\t%.0f Events stored, %.0f delivered, %.0f changes of crashing pods, %.0f status patches stored\n",
		f.StoredRate, f.DeliveredRate, f.CrashRate, f.PatchRate)
	fmt.Fprintf(w, "  nodes' watches\t%d, of which %d broke; %d relists; %d lists at the apiservers\n", a.Backlog.Watches, f.BrokenWatches, f.Relists, f.ServerLists)
	for _, flow := range []struct {
		name string
		Calls
	}{
		{record.Resumes, f.Resumes}, {fleet.HealthyStatuses, f.HealthyStatuses}, {fleet.StartingStatuses, f.StartingStatuses},
		{fleet.PodDeletions, f.Deletions}, {fleet.CrashingStatuses, f.CrashingStatuses},
		{fleet.RolloutStarts, f.RolloutStarts}, {fleet.RolloutDeletions, f.RolloutDeletions},
		{fleet.HealthyStatuses + " in the last third", f.LateHealthyStatuses}, {operator.UnrelatedDeployments + " in the last third", f.LateUnrelated},
		{operator.UnrelatedDeployments, f.Unrelated},
		{operator.ListsAtFront, f.AtFront}, {operator.ListsAtAPIServer, f.AtAPIServer}, {fleet.AgentReads, f.Agents}, {operator.Undo, f.Undo},
	} {
		if flow.Done+flow.Failed > 0 {
			fmt.Fprintf(w, "  %s\t%v\n", flow.name, flow.Calls)
		}
	}
	for _, step := range f.UndoSteps {
		fmt.Fprintf(w, "    %s\t%v\n", step.Name, step)
	}
	for _, server := range slices.Sorted(maps.Keys(a.After)) {
		before, worst, after := a.Before[server], a.AtWorst[server], a.After[server]
		fmt.Fprintf(w, "  %s\twatches %d, %d, %d", server, before.Watches, worst.Watches, after.Watches)
		if plane.RoleOf(server) == plane.Gateway {
			fmt.Fprintf(w, "; connections %d, %d, %d", before.Connections, worst.Connections, after.Connections)
		}
		if peak := f.MemoryPeak[server]; peak > 0 {
			fmt.Fprintf(w, "; memory %s, at most %s", humanize.IBytes(uint64(f.MemoryBefore[server])), humanize.IBytes(uint64(peak)))
		}
		fmt.Fprintln(w)
	}
	if f.OutOfMemory > 0 {
		fmt.Fprintf(w, "  %s\t%d\n", plane.OutOfMemory, f.OutOfMemory)
	}
	fmt.Fprintf(w, "  cores\t%s\n", listCores(f.Cores))
}

func leaseP99s(all, probes time.Duration) string {
	if probes == 0 {
		return report.Time(all)
	}
	return report.Time(all) + ", and the probes' " + report.Time(probes)
}

func listCores(cores map[string]float64) string {
	var parts []string
	for _, role := range slices.Sorted(maps.Keys(cores)) {
		parts = append(parts, fmt.Sprintf("%s %.1f", role, cores[role]))
	}
	return strings.Join(parts, ", ")
}
