package quota

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
)

func TestRationSpacesOutCostlyWrites(t *testing.T) {
	r, start, turns := NewRation(2), time.Now(), []time.Duration{}
	for now := time.Duration(0); now < time.Minute; now += time.Millisecond {
		if wait, ok := r.Turn(start.Add(now), admission.Ticket{Cost: UsualCost + 2*rationPerSecond}, time.Hour); ok {
			if turns = append(turns, now+wait); wait > admission.MaxWait {
				t.Fatalf("a write waits %v", wait)
			}
		}
	}
	if len(turns) != 16 || turns[15]-turns[1] != 14*4*time.Second {
		t.Errorf("writes of four seconds' work went at %v", turns)
	}
}

func TestRationLetsAModestFlowPassAFlood(t *testing.T) {
	const cost = UsualCost + 8<<10
	for _, floodFlows := range []int{1, 10_000} {
		r, start, passed := NewRation(1), time.Now(), 0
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
