package kubelets

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
	"example.com/keyspace.git/internal/testkit/kubelets/fleet"
)

// A Report is what the kubelets saw, with the verdict.
type Report struct {
	Passed bool           `json:"passed"` // every promise was kept
	Checks []report.Check `json:"checks"`

	// The rates are of the flood's seconds. Each p99 is the worse of the flood's and the whole run's.
	StoredRate    float64            `json:"events_stored_per_s"`
	DeliveredRate float64            `json:"events_delivered_per_s"`
	LeaseP99      time.Duration      `json:"lease_p99_ns"`
	ProbeP99      time.Duration      `json:"probe_lease_p99_ns,omitempty"`
	QuietP99      time.Duration      `json:"quiet_p99_ns"`
	Cores         map[string]float64 `json:"cores"` // busy during the flood, by role

	Played
}

// Played is what a drill did and saw.
type Played struct {
	Start   time.Time     `json:"start"`
	Flood   time.Duration `json:"flood_ns"`
	Loads   []fleet.Load  `json:"loads"` // one for each part
	Seconds record.Record `json:"seconds"`

	Early       Early                       `json:"early"`
	LeaseCaches map[string]fleet.LeaseCache `json:"lease_caches"` // by apiserver, of those that were watched
}

func newReport(o Played) *Report {
	seconds := o.Seconds
	flood := seconds.Between(calm, calm+o.Flood)
	p99 := func(flow string) time.Duration {
		return max(flood.Flow(flow).Write.Percentile(99), seconds.Flow(flow).Write.Percentile(99))
	}
	events := flood.Flow(record.Events)
	r := &Report{
		Passed: true, Played: o, Cores: map[string]float64{}, LeaseP99: p99(record.Leases), ProbeP99: p99(fleet.ProbeLeases), QuietP99: p99(record.Quiet),
		StoredRate: float64(events.Stored) / o.Flood.Seconds(), DeliveredRate: float64(events.Delivered) / o.Flood.Seconds(),
	}
	for role, usage := range flood.Store() {
		r.Cores[role] = usage.CPU.Seconds() / o.Flood.Seconds()
	}
	r.checkFlow(report.Promise, record.Leases, 0.999, r.LeaseP99, 100*time.Millisecond)
	counts := seconds.Counts()
	for _, count := range []string{record.DeadNodes, record.WrongAnswers, record.Undelivered, fleet.UndeliveredByStore, record.Unchecked} {
		r.check(report.Promise, "no "+count, humanize.Comma(counts[count]), counts[count] == 0)
	}
	r.checkFlow(report.Gate, record.Leases, 0.9999, r.LeaseP99, 25*time.Millisecond)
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
	var cores []string
	for _, role := range slices.Sorted(maps.Keys(r.Cores)) {
		cores = append(cores, fmt.Sprintf("%s %.1f", role, r.Cores[role]))
	}
	lease := report.Time(r.LeaseP99)
	if r.ProbeP99 > 0 {
		lease += ", and the probes' " + report.Time(r.ProbeP99)
	}
	return fmt.Sprintf("%.0f events stored/s and %.0f delivered/s; lease p99 %s; quiet p99 %s; cores: %s",
		r.StoredRate, r.DeliveredRate, lease, report.Time(r.QuietP99), strings.Join(cores, ", "))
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
	for _, wrong := range r.Seconds.Wrong() {
		fmt.Fprintf(table, "WRONG\t%q\n", wrong)
	}
	fmt.Fprintf(table, "\nThe nodes sent 99%% of their renewals within %s of when they were due.\n", report.Time(r.Seconds.Flow(record.Leases).Lateness.Percentile(99)))
	fmt.Fprintln(table, r.Early)
	for _, apiserver := range slices.Sorted(maps.Keys(r.LeaseCaches)) {
		cache := r.LeaseCaches[apiserver]
		fmt.Fprintf(table, "The apiserver %q has made %d lists of the store's Leases, and ended %d slow watches of them.\n", apiserver, cache.Lists, cache.EndedWatches)
	}
	usage := r.Seconds.Store()
	for _, role := range slices.Sorted(maps.Keys(usage)) {
		fmt.Fprintf(table, "%s\t%.1f cores\t%s\n", role, r.Cores[role], humanize.IBytes(uint64(usage[role].ResidentBytes)))
	}
	fmt.Fprintln(table)
	for _, c := range r.Checks {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", c.Result(), c.Kind, c.Name, c.Measured)
	}
	fmt.Fprintf(table, "\n%s\n", r.Summary())
	return table.Flush()
}
