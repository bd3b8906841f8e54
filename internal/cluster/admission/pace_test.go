package admission

import (
	"fmt"
	"testing"
	"time"
)

func TestAFloodOfUpdatesIsRefusedAtItsGets(t *testing.T) {
	const capacity = 20_000
	for flows, mostWasted := range map[int]float64{1: 0.02, 200: 0.02, 5000: 0.33} {
		for _, getTakes := range []time.Duration{10 * ms, 80 * ms} {
			t.Run(fmt.Sprint(flows, " flows whose gets take ", getTakes), func(t *testing.T) {
				t.Parallel()
				heavy := &source{level: Bulk, flows: flows, cost: eventCost, rate: 6 * capacity, getTakes: getTakes, getsPerSwap: 1}
				quiet := &source{level: Bulk, flows: 100, cost: eventCost, rate: 100, getTakes: getTakes, getsPerSwap: 1}
				s := newSimulation(14, capacity*eventCost, heavy, quiet)
				s.batchEvery = 5 * ms
				s.run(3 * time.Second)
				s.resetCounts()
				heavy.got, heavy.wasted = 0, 0
				s.run(3 * time.Second)
				stored := (heavy.totalCost() + quiet.totalCost()) / (3 * s.capacity)
				wasted, updates := float64(heavy.wasted+len(heavy.refusals))/float64(heavy.got), float64(heavy.got-heavy.wasted)/float64(len(heavy.waits))
				t.Logf("stored %.3f of capacity, %.2f of it updates; wasted %.3f of the gets; p99 %v", stored, updates, wasted, p99(heavy.waits))
				if stored < 0.9 || wasted > mostWasted || updates < 0.85 || p99(heavy.waits) > 250*ms {
					t.Fail()
				}
				if quiet.refused > 0 || p99(quiet.waits) > 10*ms {
					t.Errorf("quiet tenants: %d refused, p99 %v", quiet.refused, p99(quiet.waits))
				}
			})
		}
	}
}

func TestAFlowThatGetsMoreThanItSwapsStillFillsTheShard(t *testing.T) {
	heavy := &source{level: Bulk, flows: 1, cost: eventCost, rate: 100_000, getTakes: 20 * ms, getsPerSwap: 3}
	s := newSimulation(15, 10_000*eventCost, heavy)
	if s.run(8 * time.Second); heavy.totalCost() < 0.8*8*s.capacity {
		t.Errorf("stored %.2f of capacity", heavy.totalCost()/8/s.capacity)
	}
}

func TestFloodsWithAndWithoutGetsShareEqually(t *testing.T) {
	for _, flows := range []int{1, 200} {
		updates := &source{level: Bulk, flows: flows, cost: eventCost, rate: 60_000, getTakes: 20 * ms, getsPerSwap: 1}
		creates := &source{level: Bulk, flows: flows, cost: eventCost, rate: 60_000}
		s := newSimulation(16, 20_000*eventCost, updates, creates)
		s.run(2 * time.Second)
		s.resetCounts()
		s.run(3 * time.Second)
		if ratio := updates.totalCost() / creates.totalCost(); ratio < 0.8 || ratio > 1.25 {
			t.Errorf("with %d flows each, updates were served %.2f times as much as creates", flows, ratio)
		}
	}
}
