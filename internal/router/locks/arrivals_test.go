package locks

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestACrowdWaitsOnlyBehindItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, crowd := &arrivals{doors: map[source]*door{}}, source{1, "a"}
		var leaves []func()
		enters := func(from source) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			leave, err := a.enter(ctx, from)
			if err == nil {
				leaves = append(leaves, leave)
			}
			return err == nil
		}
		for range mostArriving + 1 {
			enters(crowd)
		}
		if len(leaves) != mostArriving || !enters(source{2, "a"}) || !enters(source{1, "b"}) {
			t.Fatalf("%d calls have entered", len(leaves))
		}
		if leaves[0](); !enters(crowd) {
			t.Error("a turn was not passed on")
		}
		for _, leave := range leaves {
			leave()
		}
		if len(a.doors) > 0 {
			t.Error("it remembers connections that have no call")
		}
	})
}
