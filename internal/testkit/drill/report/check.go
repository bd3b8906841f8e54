package report

import (
	"fmt"
	"math"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/record"
)

// A Kind says what a failed check means.
type Kind string

// Only a broken promise fails the drill.
const (
	Promise Kind = "promise" // what Keyspace promises its users
	Gate    Kind = "gate"    // the stricter bar that the headline figure must clear
	Target  Kind = "target"  // what a scenario aims at
)

// A Check is one condition, and what was measured.
type Check struct {
	Kind     Kind   `json:"kind"`
	Name     string `json:"name"`
	Measured string `json:"measured"`
	Passed   bool   `json:"passed"`
}

// Check adds a condition to the verdict.
func (r *Report) Check(kind Kind, name, measured string, passed bool) {
	r.Checks = append(r.Checks, Check{kind, name, measured, passed})
	r.Passed = r.Passed && (passed || kind != Promise)
	r.GateHeld = r.GateHeld && (passed || kind != Gate)
}

// CheckTime adds the condition that a time is within a limit.
func (r *Report) CheckTime(kind Kind, name string, measured, limit time.Duration) {
	r.Check(kind, name+" at most "+Time(limit), Time(measured), measured <= limit)
}

// CheckShare adds the condition that a share, from 0 to 1, is at least some other.
func (r *Report) CheckShare(kind Kind, name string, measured, least float64) {
	r.Check(kind, fmt.Sprintf("%s at least %.5g%%", name, 100*least), percent(measured), measured >= least)
}

// CheckNone adds the condition that a count is zero.
func (r *Report) CheckNone(kind Kind, name string, measured int64) {
	r.Check(kind, "no "+name, number(measured), measured == 0)
}

// leaseP99 is the worse of the whole run's and the flood's, so that the calm seconds hide nothing.
func (r *Report) leaseP99(of func(record.Tally) record.Histogram) time.Duration {
	return max(of(r.Seconds.Flow(record.Leases)).Percentile(99), of(r.Flood().Flow(record.Leases)).Percentile(99))
}

func writes(t record.Tally) record.Histogram     { return t.Write }
func deliveries(t record.Tally) record.Histogram { return t.Delivery }

func (r *Report) checkPromises() {
	r.CheckShare(Promise, "lease renewals stored", r.Flows[record.Leases].Success, 0.999)
	r.CheckTime(Promise, "lease write p99", r.leaseP99(writes), 100*time.Millisecond)
	for _, count := range []string{record.DeadNodes, record.WrongAnswers, record.Undelivered, record.Unchecked} {
		r.CheckNone(Promise, count, r.Counts[count])
	}
	r.CheckNone(Promise, "pods lost", max(0, r.Counts[record.PodsVanished]-r.Counts[record.EvictionsTried]))
}

func (r *Report) checkGate() {
	limit := r.Plan.GateP99
	leases := r.Flows[record.Leases]
	r.CheckShare(Gate, "lease renewals stored and delivered", float64(min(leases.Stored, leases.Delivered))/float64(max(1, leases.Offered)), 0.9999)
	r.CheckTime(Gate, "lease write p99", r.leaseP99(writes), limit)
	r.CheckTime(Gate, "lease delivery p99", r.leaseP99(deliveries), limit)
	r.CheckNone(Gate, record.DeadNodes, r.Counts[record.DeadNodes])
}

// Time writes a duration to about three digits.
func Time(d time.Duration) string {
	switch ms := milliseconds(d); {
	case ms >= 10_000:
		return fmt.Sprintf("%.0f s", ms/1000)
	case ms >= 100 || ms == math.Trunc(ms):
		return fmt.Sprintf("%.0f ms", ms)
	default:
		return fmt.Sprintf("%.1f ms", ms)
	}
}

// percent rounds down, so that only a whole is 100%.
func percent(share float64) string { return fmt.Sprintf("%.6g%%", math.Floor(share*1e5)/1e3) }

func number(n int64) string {
	if n < 1000 {
		return fmt.Sprint(n)
	}
	return fmt.Sprintf("%s,%03d", number(n/1000), n%1000)
}
