package admission

import (
	"context"
	"testing"
	"time"
)

func TestEachKeyHasOneRenewalASecond(t *testing.T) {
	var r Renewals
	due, start := 0, time.Now()
	for i := range 10_000 {
		now := start.Add(time.Duration(i) * time.Millisecond)
		if r.Due(now, []byte("hot")) {
			due++
		}
		if i%1000 == 0 && !r.Due(now, []byte("calm")) {
			t.Fatalf("a calm key's renewal at %d ms is not one", i)
		}
	}
	if due != 10 {
		t.Errorf("a hot key had %d renewals in ten seconds", due)
	}
}

func TestAModestFlowPassesAFullGate(t *testing.T) {
	const capacity, step = 6400, 100
	g := NewGate(capacity)
	ended, cancel := context.WithCancel(t.Context()) // so that only what need not wait succeeds
	cancel()
	enter := func(flow Flow) (*Pass, error) {
		return g.Enter(ended, Ticket{Level: Normal, Flow: flow, Cost: 1}, step)
	}
	for range capacity / step {
		if _, err := enter(1); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := enter(1); err == nil {
		t.Error("the flow that has filled the gate gets more")
	}
	if pass, err := enter(2); err != nil || pass.Grow(ended, step) != nil {
		t.Errorf("another flow must wait: %v", err)
	}
	for flow := range Flow(100) {
		_, _ = enter(3 + flow)
	}
	if g.held != capacity*5/4 {
		t.Errorf("many flows hold %d", g.held)
	}
}
