package history

import (
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

// The operations of sound, by index.
const (
	firstPut = iota
	swap
	lostSwap
	get
	refused
	timedOut
	settlingGet
	list
	leasedPut
	leasedGet
	remove
)

// sound returns a history that keeps every promise.
func sound() *History {
	at := func(sent int, outcome Outcome) Call {
		return Call{Sent: time.Duration(sent) * ms, Returned: time.Duration(sent+5) * ms, Outcome: outcome}
	}
	a1, a2, leased := Version{"a", 1, 11}, Version{"a", 2, 12}, Version{"ttl", 6, 13}
	h := &History{
		Ops: []Op{
			firstPut:    {Call: at(10, Answered), Kind: Put, Key: "a", ID: 1, Revision: 11, Wrote: true},
			swap:        {Call: at(20, Answered), Kind: Swap, Key: "a", ID: 2, Expect: 11, Revision: 12, Wrote: true, Saw: []Version{a1}},
			lostSwap:    {Call: at(30, Answered), Kind: Swap, Key: "a", ID: 3, Expect: 11, Revision: 12, Saw: []Version{a2}},
			get:         {Call: at(40, Answered), Kind: Get, Key: "a", Revision: 12, Saw: []Version{a2}},
			refused:     {Call: at(50, Refused), Kind: Put, Key: "b", ID: 4},
			timedOut:    {Call: at(60, TimedOut), Kind: Put, Key: "b", ID: 5},
			settlingGet: {Call: at(70, Answered), Kind: Get, Key: "b", Revision: 12},
			list:        {Call: at(80, Answered), Kind: List, Revision: 12, Saw: []Version{a2}},
			leasedPut:   {Call: at(90, Answered), Kind: Put, Key: "ttl", ID: 6, Revision: 13, Wrote: true},
			leasedGet:   {Call: at(1000, Answered), Kind: Get, Key: "ttl", Revision: 13, Saw: []Version{leased}},
			remove:      {Call: at(3000, Answered), Kind: Delete, Key: "a", ID: 7, Revision: 15, Wrote: true, Saw: []Version{a2}},
		},
		Leases: []Lease{{Key: "ttl", TTL: time.Second, Renewals: []Call{at(85, Answered)}}},
		End:    15,
	}
	var none Version
	events := []Event{
		{a1, none, 1, 15 * ms}, {a2, a1, 2, 25 * ms}, {Version{Revision: 12}, none, 3, 30 * ms}, {leased, none, 4, 95 * ms},
		{Version{"ttl", 0, 14}, leased, 5, 2900 * ms}, {Version{"a", 0, 15}, a2, 6, 3005 * ms}, {Version{"deleter", 7, 15}, none, 6, 3005 * ms},
	}
	h.Watches = []Watch{{From: 11, Whole: true, Events: events}, {From: 11, Opened: 100 * ms, Events: slices.Clone(events)}}
	return h
}

// applyLast makes the log end with one more change.
func applyLast(key string, id int64) func(*History) {
	return func(h *History) {
		h.End++
		h.Watches[0].Events = append(h.Watches[0].Events, Event{Version: Version{key, id, h.End}, Received: 4 * time.Second})
	}
}

func TestSoundHistoriesPass(t *testing.T) {
	for name, change := range map[string]func(*History){
		"as it is": func(*History) {},
		"a write that no read has settled appears": func(h *History) {
			h.Ops[timedOut].Returned = 1100 * ms
			applyLast("b", 5)(h)
		},
		"a write appears after a get of another key": func(h *History) {
			h.Ops[timedOut].Returned = 100 * ms
			applyLast("b", 5)(h)
		},
		"a serializable read is stale": func(h *History) {
			h.Ops[get].Stale, h.Ops[get].Revision, h.Ops[get].Saw = true, 11, h.Ops[swap].Saw
		},
		"a watch is compacted":             func(h *History) { h.Watches[1].Events, h.Watches[1].Compacted = nil, 13 },
		"a lease is late without a leader": func(h *History) { h.Ops[leasedGet].Sent, h.Ops[leasedGet].Returned = 2800*ms, 2805*ms },
	} {
		h := sound()
		change(h)
		if violations := h.Check(); len(violations) > 0 {
			t.Errorf("%s: %v", name, violations)
		}
	}
}

func TestBrokenPromisesAreFound(t *testing.T) {
	skip := func(watch, event int) func(*History) {
		return func(h *History) { h.Watches[watch].Events = slices.Delete(h.Watches[watch].Events, event, event+1) }
	}
	staleGet := func(h *History) { h.Ops[get].Revision, h.Ops[get].Saw = 11, h.Ops[swap].Saw }
	for _, c := range []struct {
		name   string
		want   Promise
		change func(*History)
	}{
		{"a lost write", Saved, func(h *History) { h.Ops[refused].Outcome, h.Ops[refused].Wrote = Answered, true }},
		{"a write at another revision", Saved, func(h *History) { h.Ops[leasedPut].Revision = 14 }},
		{"a write that runs twice", Once, applyLast("a", 1)},
		{"a swap that runs, then loses to itself", Once, applyLast("a", 3)},
		{"a write from nowhere", Once, applyLast("c", 99)},
		{"a damaged value", Once, applyLast("c", -1)},
		{"a write to the wrong key", Once, applyLast("c", 5)},
		{"a refused write appears", NotApplied, applyLast("b", 4)},
		{"a settled write appears", Settled, applyLast("b", 5)},
		{"a write appears after a list", Settled, func(h *History) {
			h.Ops[timedOut].Returned = 75 * ms
			applyLast("b", 5)(h)
		}},
		{"a lost write appears after a read", Settled, func(h *History) {
			h.Ops[timedOut].Outcome = Lost
			applyLast("b", 5)(h)
		}},
		{"a stale read", Linearizable, staleGet},
		{"a stale read", Ordered, staleGet},
		{"a swap wins on an old revision", Linearizable, func(h *History) { h.Ops[swap].Expect = 7 }},
		{"a swap loses on the current revision", Linearizable, func(h *History) { h.Ops[lostSwap].Expect = 12 }},
		{"a revision is issued twice", Ordered, func(h *History) { h.Ops[leasedPut].Revision, h.Ops[leasedPut].Sent = 12, 0 }},
		{"a list lacks a key", Snapshot, func(h *History) { h.Ops[list].Saw = nil }},
		{"a stale read is false", Snapshot, func(h *History) { h.Ops[get].Stale, h.Ops[get].Revision = true, 11 }},
		{"a gap in the log", Watched, skip(0, 0)},
		{"a gap in a watch", Watched, skip(1, 3)},
		{"progress over a gap", Watched, func(h *History) { skip(1, 1)(h); h.Watches[1].Events = h.Watches[1].Events[:2] }},
		{"a duplicate in the log", Watched, func(h *History) { h.Watches[0].Events[2] = h.Watches[0].Events[1] }},
		{"a duplicate in a watch", Watched, func(h *History) { h.Watches[1].Events[2] = h.Watches[1].Events[1] }},
		{"a wrong previous value in the log", Watched, func(h *History) { h.Watches[0].Events[1].Previous.ID = -1 }},
		{"a wrong previous value in a watch", Watched, func(h *History) { h.Watches[1].Events[1].Previous.ID = 2 }},
		{"a narrow watch gets another key", Watched, func(h *History) { h.Watches[1].Key = "a" }},
		{"a refused range delete runs", NotApplied, func(h *History) { h.Ops[refused].Kind, h.Ops[refused].Key = Clear, "a" }},
		{"a range delete leaves a key", Ordered, func(h *History) { h.Ops[timedOut].Kind, h.Ops[timedOut].Key = Clear, "" }},
		{"a revoked lease's key stays", Expires, func(h *History) { h.Leases[0].Revoke = Call{Sent: 200 * ms, Returned: 205 * ms, Outcome: Answered} }},
		{"disorder", Watched, func(h *History) { slices.Reverse(h.Watches[1].Events[:2]) }},
		{"a split revision", Watched, func(h *History) { h.Watches[1].Events[6].Response++ }},
		{"a watch goes quiet", Watched, func(h *History) { h.Watches[1].Whole, h.Watches[1].Events = true, nil }},
		{"a watch fails", Watched, func(h *History) { h.Watches[1].Error = "broken" }},
		{"a needless compaction error", Watched, func(h *History) { h.Watches[1].Compacted = 12 }},
		{"no compaction error", Watched, func(h *History) { h.Compactions = []Compaction{{12, 50 * ms}} }},
		{"old progress", Watched, func(h *History) { h.Watches[1].Asked = 100 * ms }},
		{"a watch of the present starts early", Watched, func(h *History) { h.Watches[1].Created = 105 * ms }},
		{"a watch of the present starts late", Watched, func(h *History) { h.Watches[1] = Watch{From: 16, Opened: 100 * ms, Created: 105 * ms} }},
		{"a compacted log", Judgeable, func(h *History) { h.Watches[0].Compacted = 20 }},
		{"no whole watch", Judgeable, func(h *History) { h.Watches[0].Whole = false }},
		{"a key expires early", NeverEarly, func(h *History) { h.Leases[0].TTL = 3 * time.Second }},
		{"a read misses a live key", NeverEarly, func(h *History) { h.Ops[leasedGet].Saw = nil }},
		{"a live lease is not found", NeverEarly, func(h *History) { h.Leases[0].NotFound = 500 * ms }},
		{"a key never expires", Expires, skip(0, 4)},
		{"a key expires late", Expires, func(h *History) {
			h.Ops[leasedGet].Sent, h.Ops[leasedGet].Returned = 1500*ms, 1505*ms
			for at := 100 * ms; at < 1500*ms; at += 10 * ms {
				busy := h.Ops[lostSwap]
				busy.Returned = at
				h.Ops = append(h.Ops, busy)
			}
		}},
	} {
		h := sound()
		c.change(h)
		if found := h.Check(); !slices.ContainsFunc(found, func(v Violation) bool { return v.Promise == c.want }) {
			t.Errorf("%s does not break %q, only %v", c.name, c.want, found)
		}
	}
}

func TestACopyIsOfOneRevision(t *testing.T) {
	a1, a2, deleter := Version{"a", 1, 11}, Version{"a", 2, 12}, Version{"deleter", 7, 15}
	for _, c := range []struct {
		copied []Version
		began  time.Duration
		sound  bool
	}{
		{[]Version{a1}, 20 * ms, true}, {[]Version{a2}, 30 * ms, true}, {[]Version{deleter}, 30 * ms, true},
		{[]Version{a1}, 30 * ms, false}, {[]Version{a2, deleter}, 30 * ms, false}, {nil, 30 * ms, false},
	} {
		if err := sound().CheckCopy(c.copied, c.began); (err == nil) != c.sound {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestServiceMeasuresWrites(t *testing.T) {
	s := sound().Service(0, 100*ms)
	if s.Writes != 6 || s.Failed[""] != 2 || s.Slowest != 5*ms || s.LongestGap != 2910*ms {
		t.Errorf("got %+v", s)
	}
}
