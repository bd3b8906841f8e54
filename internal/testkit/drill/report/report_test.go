package report

import (
	"bytes"
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
)

// run makes a one-second drill of 10,000 renewals and 500 events, all stored and delivered at once, and lets spoil add to it.
func run(start time.Time, spoil func(*record.Recorder)) Run {
	p := plan.New(0.1)
	p.Calm, p.Flood, p.Recovery = 0, time.Second, 0
	var recorder record.Recorder
	for name, n := range map[string]int{record.Leases: 10_000, record.Events: 500} {
		write(recorder.Flow(name), n, record.Stored, -time.Hour) // due in the future, so it takes no time
	}
	spoil(&recorder)
	r := Run{Plan: *p, Start: start, Machines: 1}
	r.Seconds.Add(0, recorder.Take())
	return r
}

func write(f *record.Flow, n int, outcome record.Outcome, latency time.Duration) {
	f.Offer(int64(n), 0)
	for range n {
		f.Finish(time.Now().Add(-latency), outcome, "why")
		if outcome == record.Stored {
			f.Deliver(latency)
		}
	}
}

func TestVerdictAndGate(t *testing.T) {
	leases := func(n int, outcome record.Outcome, latency time.Duration) func(*record.Recorder) {
		return func(r *record.Recorder) { write(r.Flow(record.Leases), n, outcome, latency) }
	}
	count := func(name string) func(*record.Recorder) { return func(r *record.Recorder) { r.Count(name, 1) } }
	for name, c := range map[string]struct {
		spoil        func(*record.Recorder)
		passed, gate bool
	}{
		"clean":              {func(*record.Recorder) {}, true, true},
		"a few refusals":     {leases(5, record.Refused, 0), true, false},
		"many unsent":        {leases(11, record.Unsent, 0), false, false},
		"a short slow tail":  {leases(90, record.Stored, time.Second), true, true},
		"a tail of 20 ms":    {leases(200, record.Stored, 20*time.Millisecond), true, false},
		"a tail of 200 ms":   {leases(200, record.Stored, 200*time.Millisecond), false, false},
		"a dead node":        {count(record.DeadNodes), false, false},
		"a wrong answer":     {func(r *record.Recorder) { r.Wrong("no") }, false, true},
		"a write not seen":   {count(record.Undelivered), false, true},
		"a pod that is gone": {count(record.PodsVanished), false, true},
	} {
		if r := New(run(time.Now(), c.spoil)); r.Passed != c.passed || r.GateHeld != c.gate {
			t.Errorf("%s: passed = %t, gate held = %t: %+v", name, r.Passed, r.GateHeld, r.Checks)
		}
	}
	if New(Run{Plan: *plan.New(1)}).Passed {
		t.Error("a run in which nothing happened passed")
	}
}

func TestReportsMergeThroughJSON(t *testing.T) {
	start := time.Now()
	slow := func(r *record.Recorder) { write(r.Flow(record.Leases), 300, record.Stored, time.Second) }
	runs := []Run{run(start, func(*record.Recorder) {}), run(start, slow)}
	for i := range runs {
		var text bytes.Buffer
		err := New(runs[i]).WriteJSON(&text)
		runs[i] = Run{}
		if err := errors.Join(err, json.Unmarshal(text.Bytes(), &runs[i])); err != nil {
			t.Fatal(err)
		}
	}
	total, err := Merge(runs)
	if err != nil {
		t.Fatal(err)
	}
	r := New(total)
	if r.Headline != 1000 || r.Plan.Nodes != 12_000 || r.Flows[record.Leases].Stored != 20_300 || r.Flows[record.Leases].WriteP99 < 1000 || r.Passed {
		t.Errorf("got headline %g, %d nodes, leases %+v", r.Headline, r.Plan.Nodes, r.Flows[record.Leases])
	}
	for _, other := range []Run{runs[0], run(start.Add(time.Second), slow)} {
		if _, err := Merge([]Run{runs[0], other}); err == nil {
			t.Error("merged runs that were not side by side")
		}
	}
}

func TestTheStoresWordsStayText(t *testing.T) {
	r := New(run(time.Now(), func(r *record.Recorder) { r.Wrong("<script>\x1b[2J") }))
	var text, page strings.Builder
	if err := errors.Join(r.WriteText(&text), r.WriteHTML(&page)); err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(text.String(), `<script>\x1b[2J`) || !strings.Contains(page.String(), "&lt;script&gt;") || strings.Contains(page.String(), "<script") {
		t.Errorf("got\n%s\n%s", &text, &page)
	}
}

func TestTheStoresCoresAreDividedByShardAndLane(t *testing.T) {
	r := run(time.Now(), func(*record.Recorder) {})
	r.Seconds.Add(0, record.Sample{Store: map[string]record.Usage{
		"events-1": {CPU: time.Second}, "events-a": {CPU: time.Second / 2}, "main-a": {CPU: time.Second / 5},
	}})
	notes := strings.Join(New(r).Notes(), "\n")
	if !strings.Contains(notes, "1.7 in the store (events 1.5, main 0.2)") {
		t.Error(notes)
	}
}
