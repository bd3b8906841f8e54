package kubelets

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
	"example.com/keyspace.git/internal/testkit/kubelets/fleet"
	"example.com/keyspace.git/internal/testkit/kubelets/operator"
	"example.com/keyspace.git/internal/testkit/kubelets/plane"
)

// A Report is what the kubelets saw, with the verdict.
type Report struct {
	Passed bool           `json:"passed"` // every promise was kept
	Checks []report.Check `json:"checks"`

	// The rates are of the troubles' seconds. Each p99 is the worse of those seconds' and the whole run's.
	StoredRate    float64            `json:"events_stored_per_s"`
	DeliveredRate float64            `json:"events_delivered_per_s"`
	LeaseP99      time.Duration      `json:"lease_p99_ns"`
	ProbeP99      time.Duration      `json:"probe_lease_p99_ns,omitempty"`
	QuietP99      time.Duration      `json:"quiet_p99_ns"`
	Cores         map[string]float64 `json:"cores"` // busy during the troubles, by role

	Figures []Figures `json:"cases"` // one for each of the Acts

	Played
}

// Played is what a drill did and saw.
type Played struct {
	Start    time.Time         `json:"start"`
	Acts     []Act             `json:"acts"`
	Workload operator.Workload `json:"workload"`
	Loads    []fleet.Load      `json:"loads"` // one for each part
	Seconds  record.Record     `json:"seconds"`

	Stale       fleet.Findings              `json:"stale_at_the_end"`
	Early       Early                       `json:"early"`
	LeaseCaches map[string]fleet.LeaseCache `json:"lease_caches"` // by apiserver, of those that were watched
}

// forbidden has the counts that must stay at 0.
var forbidden = []string{
	record.DeadNodes, record.WrongAnswers, record.Undelivered, fleet.UndeliveredByStore, record.Unchecked, fleet.ClosedWatches, fleet.StaleWatches, fleet.StaleStatuses, plane.GatewaysEnded,
}

func newReport(o Played) *Report {
	r := &Report{Passed: true, Played: o}
	seconds := o.Seconds
	var flood record.Record
	for _, act := range o.Acts {
		flood, r.Figures = append(flood, act.flood(seconds)...), append(r.Figures, act.figures(seconds))
	}
	events, length := flood.Flow(record.Events), float64(max(1, len(flood)))
	r.StoredRate, r.DeliveredRate, r.Cores = float64(events.Stored)/length, float64(events.Delivered)/length, coresIn(flood)
	r.LeaseP99, r.ProbeP99, r.QuietP99 = worseP99(record.Leases, flood, seconds), worseP99(fleet.ProbeLeases, flood, seconds), worseP99(record.Quiet, flood, seconds)
	judged := r.LeaseP99
	if r.ProbeP99 > 0 && o.Loads[0].Pods.PerNode > 0 { // the other nodes' times are mostly their own waits for a core
		judged = r.ProbeP99
	}
	r.checkFlow(report.Promise, record.Leases, 0.999, judged, 100*time.Millisecond)
	counts := seconds.Counts()
	for _, count := range forbidden {
		r.check(report.Promise, "no "+count, humanize.Comma(counts[count]), counts[count] == 0)
	}
	if undo := seconds.Flow(operator.Undo); undo.Offered > 0 {
		r.check(report.Promise, "each rollout is undone", fmt.Sprint(undo.Stored, " of ", undo.Offered), undo.Stored == undo.Offered)
	}
	r.checkFlow(report.Gate, record.Leases, 0.9999, judged, 25*time.Millisecond)
	r.checkOwnCores(flood)
	if slices.ContainsFunc(o.Loads, func(l fleet.Load) bool { return l.QuietRate > 0 }) {
		r.checkFlow(report.Target, record.Quiet, 0.999, r.QuietP99, 100*time.Millisecond)
	}
	return r
}

func (r *Report) check(kind report.Kind, name, measured string, passed bool) {
	r.Checks = append(r.Checks, report.Check{Kind: kind, Name: name, Measured: measured, Passed: passed})
	r.Passed = r.Passed && (passed || kind != report.Promise)
}

func (r *Report) checkFlow(kind report.Kind, flow string, share float64, p99, limit time.Duration) {
	t := r.Seconds.Flow(flow)
	ended := t.Stored + t.Refused + t.Unknown + t.Unsent
	r.check(kind, fmt.Sprintf("%s: at least %.5g%% stored", flow, 100*share), humanize.Comma(t.Stored)+" of "+humanize.Comma(ended),
		ended > 0 && float64(t.Stored) >= share*float64(ended))
	r.check(kind, flow+": p99 at most "+report.Time(limit), report.Time(p99), p99 <= limit)
}

// Summary gives the main figures on one line.
func (r *Report) Summary() string {
	return fmt.Sprintf("%.0f events stored/s and %.0f delivered/s; lease p99 %s; quiet p99 %s; cores: %s",
		r.StoredRate, r.DeliveredRate, leaseP99s(r.LeaseP99, r.ProbeP99), report.Time(r.QuietP99), listCores(r.Cores))
}

// WriteText writes the report for a terminal. The servers' words in it are quoted.
func (r *Report) WriteText(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nflow\toffered\tstored\trefused\tunknown\tunsent\tdelivered\twrite p50\twrite p99\tslowest\tdelivery p99")
	for _, name := range r.Seconds.FlowNames() {
		t := r.Seconds.Flow(name)
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t%d\t%s\t%s\t%s\t%s\n", name, t.Offered, t.Stored, t.Refused, t.Unknown, t.Unsent, t.Delivered,
			report.Time(t.Write.Percentile(50)), report.Time(t.Write.Percentile(99)), report.Time(t.Write.Percentile(100)), report.Time(t.Delivery.Percentile(99)))
	}
	fmt.Fprintln(table)
	for _, counts := range []map[string]int64{r.Seconds.Counts(), r.Seconds.Errors()} {
		for _, name := range slices.Sorted(maps.Keys(counts)) {
			fmt.Fprintf(table, "%s\t%q\n", humanize.Comma(counts[name]), name)
		}
	}
	for _, finding := range r.Stale {
		fmt.Fprintf(table, "STALE\t%v\n", finding)
	}
	for _, wrong := range r.Seconds.Wrong() {
		fmt.Fprintf(table, "WRONG\t%q\n", wrong)
	}
	fmt.Fprintf(table, "\nThe nodes sent 99%% of their renewals within %s of when they were due.\n", report.Time(r.Seconds.Flow(record.Leases).Lateness.Percentile(99)))
	fmt.Fprintln(table, r.Early)
	for _, apiserver := range slices.Sorted(maps.Keys(r.LeaseCaches)) {
		cache := r.LeaseCaches[apiserver]
		fmt.Fprintf(table, "The apiserver %q has made %d lists of the store's Leases, and ended %d slow watches of them.\n", apiserver, cache.Lists, cache.EndedWatches)
	}
	memory := memoryIn(r.Seconds)
	for _, name := range slices.Sorted(maps.Keys(memory)) {
		fmt.Fprintf(table, "%s\t%s\n", name, humanize.IBytes(uint64(memory[name])))
	}
	for i, act := range r.Acts {
		act.writeText(table, r.Figures[i])
	}
	fmt.Fprintln(table)
	for _, c := range r.Checks {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", c.Result(), c.Kind, c.Name, c.Measured)
	}
	fmt.Fprintf(table, "\n%s\n", r.Summary())
	return table.Flush()
}
