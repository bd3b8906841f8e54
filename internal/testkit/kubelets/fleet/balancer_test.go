package fleet

import (
	"maps"
	"testing"
)

func TestABalancerFillsTheEmptiestReadyFront(t *testing.T) {
	var b balancer
	b.update([]Front{{"full", false, 100}, {"emptier", false, 40}, {"stopping", true, 0}}, 10)
	chosen := map[string]int{}
	for range 10 {
		order := b.choose()
		if chosen[order[0].Address]++; order[2].Address != "stopping" {
			t.Fatalf("the order is %v", order)
		}
	}
	if want := map[string]int{"emptier": 8, "full": 2}; !maps.Equal(chosen, want) {
		t.Errorf("the connections went to %v, not %v", chosen, want)
	}
}
