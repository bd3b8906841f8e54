package quota

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
)

func TestOneHugeWriteLeavesOnlyItsOwnFlowInDebt(t *testing.T) {
	r, now := NewRation(2, 1), time.Now()
	passes := func(flow admission.Flow, cost int, after time.Duration) bool {
		_, ok := r.Turn(now.Add(after), admission.Ticket{Flow: flow, Cost: cost}, time.Hour)
		return ok
	}
	if !passes(1, 2<<30, 0) {
		t.Fatal("an idle ration refuses a write")
	}
	if !passes(2, 100_000, 0) {
		t.Error("another flow is refused")
	}
	if passes(1, 100_000, 10*time.Second) {
		t.Error("the flow itself does not pay")
	}
	if !passes(1, 100_000, time.Minute) {
		t.Error("the flow is still refused a minute later")
	}
}
