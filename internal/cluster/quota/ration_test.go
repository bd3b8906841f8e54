package quota

import (
	"slices"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
)

func TestRoutersShareTheRationAndKeepOutOfStep(t *testing.T) {
	const length, each = time.Minute, time.Second / 8 // a write of 1 MiB counts twice
	routers, start, turns := []*Ration{NewRation(2, 1), NewRation(2, 2)}, time.Now(), []time.Duration{}
	for now := time.Duration(0); now < length; now += time.Millisecond {
		for _, r := range routers {
			if wait, ok := r.Turn(start.Add(now), admission.Ticket{Cost: UsualCost + 1<<20}, time.Hour); ok {
				if turns = append(turns, now+wait); wait > admission.MaxWait {
					t.Fatalf("a write waits %v", wait)
				}
			}
		}
	}
	slices.Sort(turns)
	together := 0
	for i := range len(turns) - 1 {
		if turns[i+1]-turns[i] < each/10 {
			together++
		}
	}
	if want := int((length + admission.MaxWait) / each); len(turns) < want*9/10 || len(turns) > want*11/10 || together > want/10 {
		t.Errorf("%d writes went, of about %d, and %d of them together", len(turns), want, together)
	}
}

func TestRationLetsAModestFlowPassAFlood(t *testing.T) {
	const cost = UsualCost + 8<<10
	for _, floodFlows := range []int{1, 10_000} {
		r, start, passed := NewRation(1, 1), time.Now(), 0
		for i := range 100_000 { // in ten seconds
			now := start.Add(time.Duration(i) * 100 * time.Microsecond)
			if _, ok := r.Turn(now, admission.Ticket{Flow: admission.Flow(1 + i%floodFlows), Cost: cost}, time.Hour); ok {
				passed += cost - UsualCost
			}
			if i%5000 == 0 && floodFlows == 1 {
				if wait, ok := r.Turn(now, admission.Ticket{Cost: cost}, time.Hour); wait > 0 || !ok {
					t.Fatalf("beside a flood, a modest flow waits %v", wait)
				}
			}
		}
		if passed > 15*rationPerSecond {
			t.Errorf("%d flows got %d seconds' ration", floodFlows, passed/rationPerSecond)
		}
	}
}
