package report

import (
	"fmt"
	"strings"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
)

// Floor says what the machines alone would have made a renewal wait during the flood.
func (r *Report) Floor() string {
	floor := fmt.Sprintf("%.2f cores withheld", r.WithheldCores)
	if trips := r.Flood().Flow(record.RoundTrips); trips.Offered > 0 {
		floor = fmt.Sprintf("round trip p99 %s, with a sync %s, %s", p99(trips.Write), p99(r.Flood().Flow(record.Syncs).Write), floor)
	}
	return floor
}

func p99(h record.Histogram) string { return Time(h.Percentile(99)) }

// BackToNormal returns the whole seconds from the end of the surge until events are as they were before
// it, for good: no more of them failing, and p99s within the targets or twice what they were.
func (r *Report) BackToNormal() (after time.Duration, recovered bool) {
	from, to := r.Plan.SurgeTimes()
	before, seconds := r.Seconds.Between(r.Plan.Calm, from).Flow(record.Events), r.Seconds.Between(to, r.Plan.FloodEnd())
	failed := func(t record.Tally) float64 {
		return float64(t.Refused+t.Unknown+t.Unsent) / float64(max(1, t.Offered))
	}
	for i, second := range seconds {
		t := second.Flows[record.Events]
		if t.Delivered == 0 || failed(t) > 1.2*failed(before)+0.001 ||
			t.Write.Percentile(99) > max(50*time.Millisecond, 2*before.Write.Percentile(99)) ||
			t.Delivery.Percentile(99) > max(100*time.Millisecond, 2*before.Delivery.Percentile(99)) {
			after = time.Duration(i+1) * time.Second
		}
	}
	return after, after < time.Duration(len(seconds))*time.Second
}

// Recovery is BackToNormal in words.
func (r *Report) Recovery() string {
	after, recovered := r.BackToNormal()
	if !recovered {
		return fmt.Sprint("not within ", after)
	}
	return fmt.Sprint("after ", after)
}

// Shortfall returns how many fewer events were stored from the first fault to the end of the flood than
// at the rate before it, as a time at that rate. The flood's first second is no part of the rate, if there are others.
func (r *Report) Shortfall() time.Duration {
	if len(r.Faults) == 0 {
		return 0
	}
	at := r.Faults[0].At
	before, after := r.Seconds.Between(min(r.Plan.Calm+time.Second, max(0, at-time.Second)), at), r.Seconds.Between(at, r.Plan.FloodEnd())
	rate := float64(max(1, before.Flow(record.Events).Stored)) / float64(max(1, len(before)))
	return time.Duration(max(0, float64(len(after))-float64(after.Flow(record.Events).Stored)/rate) * float64(time.Second))
}

// steps says how long each step of the flood's writes took.
func (r *Report) steps() string {
	var steps []string
	for _, name := range record.Steps() {
		took := r.Seconds.Flow(name).Write
		steps = append(steps, fmt.Sprintf("%s %s/%s", strings.TrimPrefix(name, "step: "), Time(took.Percentile(50)), p99(took)))
	}
	return strings.Join(steps, ", ")
}

// Brief is the report in a few lines. Rates are of the flood's seconds, and all else is of the whole run.
func (r *Report) Brief() string {
	var b strings.Builder
	rates := func(seconds record.Record) string {
		t, n := seconds.Flow(record.Events), int64(max(1, len(seconds)))
		return fmt.Sprintf("offered %d/s stored %d/s delivered %d/s", t.Offered/n, t.Stored/n, t.Delivered/n)
	}
	events, quiet, leases := r.Seconds.Flow(record.Events), r.Seconds.Flow(record.Quiet), r.Seconds.Flow(record.Leases)
	if events.Offered > 0 {
		fmt.Fprintf(&b, "events: %s; refused %d, timed out %d, unsent %d\n", rates(r.Flood()), events.Refused, events.Unknown, events.Unsent)
		fmt.Fprintf(&b, "  p99: write %s, delivery %s, refusal %s, generator late %s\n", p99(events.Write), p99(events.Delivery), p99(events.Refusal), p99(events.Lateness))
	}
	if gets := r.Seconds.Flow(record.EventGets); gets.Offered > 0 {
		fmt.Fprintf(&b, "  %.0f%% stored by a get and a swap; the get's p50 %s, p99 %s\n",
			100*float64(r.Counts[record.Patched])/float64(max(1, events.Stored)), Time(gets.Write.Percentile(50)), p99(gets.Write))
	}
	if r.Seconds.Flow(record.SeatStep).Offered > 0 {
		fmt.Fprintf(&b, "  p50/p99 of each step: %s\n", r.steps())
	}
	if r.EventCPU > 0 {
		fmt.Fprintf(&b, "  %s\n", r.eventCost())
	}
	if len(r.Faults) > 0 && events.Offered > 0 {
		fmt.Fprintf(&b, "  %s at %.1f s: longest gap %s, and a shortfall worth %s of the flood\n",
			printable(r.Faults[0].What), r.Faults[0].At.Seconds(), Time(events.LongestGap), Time(r.Shortfall()))
	}
	if from, to := r.Plan.SurgeTimes(); r.Plan.Surge > 0 {
		fmt.Fprintf(&b, "  in the surge: %s; back to normal %s\n", rates(r.Seconds.Between(from, to)), r.Recovery())
	}
	if quiet.Offered > 0 {
		fmt.Fprintf(&b, "quiet: %s stored, p99 %s\n", percent(quiet.Success()), p99(quiet.Write))
	}
	for _, name := range []string{record.Offender, record.Bystander, record.Swaps, record.SickSwaps, record.ConsistentReads} {
		if t := r.Seconds.Flow(name); t.Offered > 0 {
			fmt.Fprintf(&b, "%s: %d served, %d refused, %d failed; p50 %s, p99 %s\n", name, t.Stored, t.Refused, t.Unknown+t.Unsent, Time(t.Write.Percentile(50)), p99(t.Write))
		}
	}
	if pods := r.Seconds.Flow(record.Pods); pods.Offered > 0 {
		all := max(r.Seconds.Flow(record.AllPods).Delivery.Percentile(99), r.Seconds.Flow(record.Cache(string(plan.Pods))).Delivery.Percentile(99))
		fmt.Fprintf(&b, "pods: %s of %.0f/s stored; p99: write %s, delivery %s, to watchers of all %s\n",
			percent(pods.Success()), r.Plan.PodRate, p99(pods.Write), p99(pods.Delivery), Time(all))
	}
	for _, flow := range []string{record.Restarted, record.PodLists} {
		if t := r.Seconds.Flow(flow); t.Offered > 0 {
			fmt.Fprintf(&b, "%s: %d of %d lists and watches done, in %s\n", flow, t.Stored, t.Offered, Time(t.Write.Percentile(100)))
		}
	}
	fmt.Fprintf(&b, "leases: %s stored; p99: write %s, delivery %s; longest gap %s; gate held: %t\n  floor: %s\n",
		percent(leases.Success()), Time(r.leaseP99(writes)), Time(r.leaseP99(deliveries)), Time(leases.LongestGap), r.GateHeld, r.Floor())
	fmt.Fprintf(&b, "relists %d, wrong answers %d, undelivered %d, unchecked %d, dead nodes %d\n", r.Counts[record.Relists],
		r.Counts[record.WrongAnswers], r.Counts[record.Undelivered], r.Counts[record.Unchecked], r.Counts[record.DeadNodes])
	if len(r.Wrong) > 0 {
		fmt.Fprintf(&b, "WRONG: %.200s\n", printable(r.Wrong[0]))
	}
	return b.String()
}
