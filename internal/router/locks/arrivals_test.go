package locks

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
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

func TestACallThatMustRepeatAStepKeepsNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hasTurn, tries := true, 0
		c := &call{stopping: t.Context(), arrived: func() { hasTurn = false }}
		err := c.persist(t.Context(), func() error {
			if tries++; hasTurn && tries < 9 {
				return rpctypes.ErrGRPCNoLeader
			}
			return nil
		})
		if err != nil || tries != 2 {
			t.Errorf("it kept its turn for %d tries: %v", tries, err)
		}
	})
}
