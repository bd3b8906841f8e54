package quota

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestCaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caps := NewCaps(2)
		var ledger Ledger
		set := func(limit Cap) {
			var err error
			if ledger, err = ledger.With(time.Now(), limit); err != nil {
				t.Fatal(err)
			}
			caps.Follow(ledger)
		}
		expect := func(want int, shard string, vital bool, key string) {
			t.Helper()
			allowed := 0
			for range 1000 {
				if _, ok := caps.Allow(shard, vital, []byte(key)); ok {
					allowed++
				}
				time.Sleep(time.Millisecond)
			}
			if allowed != want {
				t.Errorf("%d of 1000 puts a second to %s were allowed, want %d", allowed, key, want)
			}
		}
		set(Cap{Namespace: "shop", Shard: "events", PerSecond: 200, For: time.Minute})
		expect(100, "events", false, "/registry/events/shop/e")
		expect(1000, "events", false, "/registry/events/bank/e")
		expect(1000, "pods", false, "/registry/pods/shop/p")

		for _, namespace := range []string{"shop", "minions", "kube-node-lease"} {
			set(Cap{Namespace: namespace, For: time.Hour})
		}
		expect(0, "default", false, "/registry/example.com/widgets/shop/w")
		expect(1000, "nodes", false, "/registry/minions/n1")
		expect(1000, "leases", true, "/registry/leases/kube-node-lease/n1")
		expect(0, "leases", false, "/registry/leases/kube-node-lease/new")

		set(Cap{Namespace: "shop"})
		expect(1000, "pods", false, "/registry/pods/shop/p")
		time.Sleep(time.Minute)
		expect(1000, "events", false, "/registry/events/shop/e")
		if left := caps.List(time.Now()); len(left) != 2 || left[0].For >= time.Hour {
			t.Errorf("caps left: %+v", left)
		}
		for _, bad := range []Cap{{}, {Namespace: "a/b"}, {Namespace: "a", PerSecond: -1}, {Namespace: "a", For: 1000 * time.Hour}} {
			if _, err := ledger.With(time.Now(), bad); err == nil {
				t.Errorf("%+v was accepted", bad)
			}
		}
	})
}
