// Package report judges what a drill recorded, and writes it out for people
// and for programs.
package report

import (
	"encoding/json"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
)

// A Run is what happened in a drill, before any judgement. Runs on several machines add up.
type Run struct {
	Plan     plan.Plan     `json:"plan"`
	Start    time.Time     `json:"start"`
	Machines int           `json:"machines"` // that generated load
	Faults   []Fault       `json:"faults"`
	Seconds  record.Record `json:"seconds"`
}

// A Fault is something that the scenario did to the store. Times are since the start.
type Fault struct {
	What  string        `json:"what"`
	At    time.Duration `json:"at_ns"`
	Until time.Duration `json:"until_ns"` // the same as At for one that takes no time
}

// Merge adds up runs that were made at the same time on different machines.
func Merge(runs []Run) (Run, error) {
	total := Run{Plan: runs[0].Plan, Start: runs[0].Start}
	total.Plan.Load = plan.Load{PodsPerNode: total.Plan.PodsPerNode}
	merged := map[string]bool{}
	for _, r := range runs {
		if !r.Start.Equal(total.Start) || r.Plan.Scenario != total.Plan.Scenario || r.Plan.Calls != total.Plan.Calls || r.Plan.Length() != total.Plan.Length() {
			return Run{}, errors.New("the runs differ in start time, scenario, calls or duration")
		}
		if merged[r.Plan.Run] {
			return Run{}, errors.New("the same run is given twice")
		}
		merged[r.Plan.Run] = true
		total.Plan.Load = total.Plan.Plus(r.Plan.Load)
		total.Machines += r.Machines
		total.Faults = append(total.Faults, r.Faults...)
		for second, sample := range r.Seconds {
			total.Seconds.Add(second, sample)
		}
	}
	return total, nil
}

// A Report is a Run with its verdict. As JSON it holds the whole Run, so it can be merged later.
type Report struct {
	Passed   bool `json:"passed"`    // every promise was kept
	GateHeld bool `json:"gate_held"` // every check of the lease gate passed
	// Headline is the events stored and delivered per second of flood. It counts only if GateHeld.
	Headline float64 `json:"events_stored_and_delivered_per_s"`

	Checks []Check          `json:"checks"`
	Flows  map[string]Flow  `json:"flows"`
	Counts map[string]int64 `json:"counts"`
	Errors map[string]int64 `json:"errors"`
	Wrong  []string         `json:"wrong"`
	// Cores are averages over the flood. StoreCores is 0 if the store's processes could not be seen.
	GeneratorCores float64 `json:"generator_cores"`
	StoreCores     float64 `json:"store_cores"`
	WithheldCores  float64 `json:"withheld_cores"` // by the host of a virtual machine
	// These are of the processes that are named for a shard: its replicas, and the routers of its own lane.
	// EventCPU is their time during the flood, in microseconds, for each event that was then stored.
	LeaseCores float64 `json:"lease_cores"`
	EventCPU   float64 `json:"cpu_per_event_us"`

	Run
}

// A Flow sums up one flow over the whole run. Times are in milliseconds.
type Flow struct {
	Offered     int64   `json:"offered"`
	Stored      int64   `json:"stored"`
	Refused     int64   `json:"refused"`
	Unknown     int64   `json:"unknown"`
	Unsent      int64   `json:"unsent"`
	Delivered   int64   `json:"delivered"`
	Success     float64 `json:"success"`
	WriteP50    float64 `json:"write_p50_ms"`
	WriteP99    float64 `json:"write_p99_ms"`
	WriteMax    float64 `json:"write_max_ms"`
	DeliveryP99 float64 `json:"delivery_p99_ms"`
	RefusalP99  float64 `json:"refusal_p99_ms"`
	LatenessP99 float64 `json:"generator_lateness_p99_ms"`
	LongestGap  float64 `json:"longest_gap_ms"`
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// New judges a run against the promises and the lease gate.
func New(run Run) *Report {
	seconds := run.Seconds
	r := &Report{
		Run: run, Passed: true, GateHeld: true,
		Flows: map[string]Flow{}, Counts: seconds.Counts(), Errors: seconds.Errors(), Wrong: seconds.Wrong(),
	}
	for _, name := range seconds.FlowNames() {
		t := seconds.Flow(name)
		r.Flows[name] = Flow{
			Offered: t.Offered, Stored: t.Stored, Refused: t.Refused, Unknown: t.Unknown, Unsent: t.Unsent, Delivered: t.Delivered,
			Success:  t.Success(),
			WriteP50: milliseconds(t.Write.Percentile(50)), WriteP99: milliseconds(t.Write.Percentile(99)),
			WriteMax: milliseconds(t.Write.Percentile(100)), DeliveryP99: milliseconds(t.Delivery.Percentile(99)),
			RefusalP99: milliseconds(t.Refusal.Percentile(99)), LatenessP99: milliseconds(t.Lateness.Percentile(99)),
			LongestGap: milliseconds(t.LongestGap),
		}
	}
	// What the watcher gets only after the run is over does not count.
	events := seconds.Between(0, run.Plan.Length()).Flow(record.Events)
	r.Headline = float64(min(events.Stored, events.Delivered)) / run.Plan.Flood.Seconds()

	flood := r.Flood()
	for _, sample := range flood {
		r.WithheldCores += sample.Withheld.Seconds() / run.Plan.Flood.Seconds()
		for _, cpu := range sample.Generator {
			r.GeneratorCores += cpu.Seconds() / run.Plan.Flood.Seconds()
		}
	}
	stored := flood.Flow(record.Events).Stored
	for id, usage := range flood.Store() {
		cores := usage.CPU.Seconds() / run.Plan.Flood.Seconds()
		r.StoreCores += cores
		if shard, _, _ := strings.Cut(id, "-"); shard == plan.Leases.Shard() {
			r.LeaseCores += cores
		} else if shard == plan.Events.Shard() && stored > 0 {
			r.EventCPU += float64(usage.CPU.Microseconds()) / float64(stored)
		}
	}
	r.checkPromises()
	r.checkGate()
	return r
}

// Flood returns the seconds of the flood.
func (r *Report) Flood() record.Record { return r.Seconds.Between(r.Plan.Calm, r.Plan.FloodEnd()) }

// checksOf returns the checks of one kind.
func (r *Report) checksOf(kind Kind) []Check {
	return slices.DeleteFunc(slices.Clone(r.Checks), func(c Check) bool { return c.Kind != kind })
}

// WriteJSON writes the report for programs.
func (r *Report) WriteJSON(w io.Writer) error { return json.NewEncoder(w).Encode(r) }
