package upstream

import (
	"fmt"
	"slices"
	"testing"
)

func TestOnlyTheLatestQuarterIsShunned(t *testing.T) {
	for _, c := range []struct{ rounds, shunned []int }{
		{[]int{0, 0}, nil},
		{[]int{0, 1}, []int{1}},
		{[]int{0, 2, 0}, []int{1}},
		{[]int{2, 0, 2}, nil},
		{[]int{1, 0, 9, 0, 0, 4, 0, 1}, []int{2, 5}},
		{[]int{1, 0, 9, 1, 0, 4, 0, 1}, nil},
	} {
		var lags []cacheLag
		for i, rounds := range c.rounds {
			lags = append(lags, cacheLag{&Server{Host: fmt.Sprint(i)}, rounds})
		}
		shunLatest(slices.Clone(lags))
		for i, l := range lags {
			if l.server.late.Load() != slices.Contains(c.shunned, i) {
				t.Errorf("of apiservers that were behind for %v rounds, number %d is shunned: %v", c.rounds, i, l.server.late.Load())
			}
		}
	}
}
