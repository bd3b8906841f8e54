// Package record holds what a drill measured, second by second, in a form that
// adds up: the records of several processes or machines merge into one.
//
// A Recorder is safe for concurrent use. A Record is not.
package record

import (
	"maps"
	"slices"
	"time"
)

// The flows of a bad rollout. Scenarios may add others.
const (
	Leases     = "leases"
	Events     = "events"
	EventGets  = "event gets"           // the first half of each update of an Event
	Restarted  = "restarted apiservers" // from the restart until a resource is listed and watched
	PodLists   = "their lists of pods"  // the same for pods alone
	Quiet      = "quiet tenant"
	Pods       = "pods"
	NodeStatus = "node status"
	AllPods    = "pod controllers" // the watchers of every pod
	Offender   = "offender"        // of a costly load
	Bystander  = "bystander"       // another tenant, beside it
	RoundTrips = "probe round trips"
	Syncs      = "probe syncs"   // a round trip with a write and a sync at the far end
	Resumes    = "watch resumes" // from the break to the new watch's creation

	Swaps           = "gets and swaps"      // by apiservers that are well
	SickSwaps       = "sick gets and swaps" // by one whose machine is not
	ConsistentReads = "consistent reads"    // from asking for the store's revision until a watch has reached it

	// The steps of a flood's write, each timed by itself, if the plan has Seats.
	SeatStep  = "step: seat"
	GetStep   = "step: get"
	GrantStep = "step: grant" // the wait for a TTL lease, which for most writes is none
	WriteStep = "step: write"
)

// Steps lists the flows of the steps, in their order.
func Steps() []string { return []string{SeatStep, GetStep, GrantStep, WriteStep} }

// Cache names the flow of the apiservers' watches of a resource.
func Cache(resource string) string { return "apiservers' " + resource }

// What every drill counts. Scenarios may add more.
const (
	WrongAnswers   = "wrong answers"
	Undelivered    = "acknowledged writes never delivered"
	Unchecked      = "final reads that failed"
	DeadNodes      = "nodes declared dead"
	EvictionsTried = "evictions tried"
	Evictions      = "pods evicted"
	PodsVanished   = "pods seen deleted by another"
	WatchBreaks    = "watch streams broken"
	Relists        = "relists"
	PacketsLost    = "packets lost by the rig"
	Patched        = "events stored by a get and a swap"
)

// maxExamples bounds the wrong answers, and the kinds of error, that are kept word for word.
const maxExamples = 10

// A Tally is what happened to one flow of requests over some time. Each offered
// request is later counted as exactly one of stored, refused, unknown and unsent.
type Tally struct {
	Offered   int64 `json:"offered"`
	Stored    int64 `json:"stored"`
	Refused   int64 `json:"refused"`
	Unknown   int64 `json:"unknown"` // timed out, or failed in some other way
	Unsent    int64 `json:"unsent"`  // the generator was too late, had too many in flight, or had no connection
	Delivered int64 `json:"delivered"`

	// LongestGap is the longest time between one acknowledgement and the next.
	LongestGap time.Duration `json:"longest_gap_ns"`

	// All of these run from the time for which a request was scheduled.
	Write    Histogram `json:"write,omitzero"`    // to the answer, for stored and unknown writes
	Refusal  Histogram `json:"refusal,omitzero"`  // to the refusal
	Delivery Histogram `json:"delivery,omitzero"` // to its arrival at a watcher
	Lateness Histogram `json:"lateness,omitzero"` // to the moment the generator got to it
}

// Success is the share of the offered requests that were stored, or 0 if none was offered.
func (t Tally) Success() float64 { return float64(t.Stored) / float64(max(1, t.Offered)) }

func sum(tallies []Tally) Tally {
	var total Tally
	var write, refusal, delivery, lateness []Histogram
	for _, t := range tallies {
		total.Offered += t.Offered
		total.Stored += t.Stored
		total.Refused += t.Refused
		total.Unknown += t.Unknown
		total.Unsent += t.Unsent
		total.Delivered += t.Delivered
		total.LongestGap = max(total.LongestGap, t.LongestGap)
		write, refusal = append(write, t.Write), append(refusal, t.Refusal)
		delivery, lateness = append(delivery, t.Delivery), append(lateness, t.Lateness)
	}
	total.Write, total.Refusal = mergeHistograms(write), mergeHistograms(refusal)
	total.Delivery, total.Lateness = mergeHistograms(delivery), mergeHistograms(lateness)
	return total
}

// A Sample is what was seen during one second. An answer counts in the second in which it came.
type Sample struct {
	Flows  map[string]Tally `json:"flows,omitempty"`
	Counts map[string]int64 `json:"counts,omitempty"`
	Errors map[string]int64 `json:"errors,omitempty"` // why requests were not stored, by flow and message
	Wrong  []string         `json:"wrong,omitempty"`  // the first few wrong answers

	Generator map[string]time.Duration `json:"generator_cpu_ns,omitempty"` // by part
	Store     map[string]Usage         `json:"store,omitempty"`            // by process, if the store is on the drill's machine
	Machines  map[string]Machine       `json:"machines,omitempty"`         // on the rig
	// Withheld is the CPU time that the drill's machine, if it is virtual, wanted and did not get from its host.
	Withheld time.Duration `json:"withheld_cpu_ns,omitempty"`
}

// Usage is what one of the store's processes took during a second.
type Usage struct {
	CPU           time.Duration `json:"cpu_ns"`
	ResidentBytes int64         `json:"resident_bytes"`
}

// A Machine is what one of the rig's machines used during a second.
type Machine struct {
	CPU           map[string]time.Duration `json:"cpu_ns"` // by kind of process
	SentBytes     int64                    `json:"sent_bytes"`
	ReceivedBytes int64                    `json:"received_bytes"`
	ResidentBytes int64                    `json:"resident_bytes"`
}

// A Record has a Sample for each second since the start of the run.
type Record []Sample

// Add merges a sample into that second.
func (r *Record) Add(second int, s Sample) {
	for len(*r) <= second {
		*r = append(*r, Sample{
			Flows: map[string]Tally{}, Counts: map[string]int64{}, Errors: map[string]int64{},
			Generator: map[string]time.Duration{}, Store: map[string]Usage{}, Machines: map[string]Machine{},
		})
	}
	into := &(*r)[second]
	for name, t := range s.Flows {
		into.Flows[name] = sum([]Tally{into.Flows[name], t})
	}
	addCounts(into.Counts, s.Counts)
	addCounts(into.Errors, s.Errors)
	addCounts(into.Generator, s.Generator)
	into.Withheld += s.Withheld
	maps.Copy(into.Store, s.Store)
	maps.Copy(into.Machines, s.Machines)
	into.Wrong = append(into.Wrong, s.Wrong...)
}

func addCounts[N ~int64](into, counts map[string]N) {
	for name, n := range counts {
		into[name] += n
	}
}

// Between returns the whole seconds from one time since the start up to another.
func (r Record) Between(from, to time.Duration) Record {
	end := min(len(r), int(to/time.Second))
	return r[min(end, int(from/time.Second)):end]
}

// Flow adds up one flow.
func (r Record) Flow(name string) Tally {
	tallies := make([]Tally, len(r))
	for i, s := range r {
		tallies[i] = s.Flows[name]
	}
	return sum(tallies)
}

// FlowNames lists the flows in alphabetical order.
func (r Record) FlowNames() []string {
	names := map[string]Tally{}
	for _, s := range r {
		maps.Copy(names, s.Flows)
	}
	return slices.Sorted(maps.Keys(names))
}

// Counts adds up every count.
func (r Record) Counts() map[string]int64 {
	total := map[string]int64{}
	for _, s := range r {
		addCounts(total, s.Counts)
	}
	return total
}

// Errors adds up the reasons for which requests were not stored.
func (r Record) Errors() map[string]int64 {
	total := map[string]int64{}
	for _, s := range r {
		addCounts(total, s.Errors)
	}
	return total
}

// Store returns each of the store's processes' total CPU time and highest resident size.
func (r Record) Store() map[string]Usage {
	total := map[string]Usage{}
	for _, s := range r {
		for name, u := range s.Store {
			total[name] = Usage{total[name].CPU + u.CPU, max(total[name].ResidentBytes, u.ResidentBytes)}
		}
	}
	return total
}

// Wrong describes the first few wrong answers.
func (r Record) Wrong() []string {
	var wrong []string
	for _, s := range r {
		wrong = append(wrong, s.Wrong...)
	}
	return wrong[:min(len(wrong), maxExamples)]
}
