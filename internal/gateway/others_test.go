package gateway

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/gateway/gate"
)

// Each second brings 250 requests that only wait, and 100 renewals whose times do not depend on those.
func TestUnevenLeasesHoldUpNoOtherRequests(t *testing.T) {
	for name, c := range map[string]struct {
		leaseMillis func(ms int) int
		from        int // the millisecond after which none may wait
	}{
		"a stall each second":       {func(ms int) int { return 200 - ms%1000 }, 0},
		"three stalls each second":  {func(ms int) int { return 60 - ms%360 }, 0},
		"a store that becomes slow": {func(ms int) int { return 80 * min(ms/5000, 1) }, 13_000},
	} {
		synctest.Test(t, func(t *testing.T) {
			g, most := gate.New(otherPolicy), 0
			for ms := range 40_000 {
				if time.Sleep(time.Millisecond); ms%10 == 0 {
					g.LeaseTook(time.Duration(max(3, c.leaseMillis(ms))) * time.Millisecond)
				}
				if ms%4 == 0 {
					g.Join("", uint64(ms%4000), func(turn *gate.Turn) { time.AfterFunc(longestSeat, func() { turn.Leave(true) }) })
				}
				if ms >= c.from {
					most = max(most, g.Stats().Waiting)
				}
			}
			if time.Sleep(time.Minute); most > 0 {
				t.Errorf("%s: %d requests waited", name, most)
			}
		})
	}
}

// 1,000 callers keep an apiserver busy that serves 2,500 requests a second, all equally slowly.
func TestAFloodOfOtherRequestsSoonStopsDelayingLeases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, end := gate.New(otherPolicy), time.Now().Add(20*time.Second)
		var open atomic.Int64
		serve := func() time.Duration {
			defer open.Add(-1)
			took := 3*time.Millisecond + time.Duration(open.Add(1))*400*time.Microsecond
			time.Sleep(took)
			return took
		}
		var all sync.WaitGroup
		for caller := range uint64(1000) {
			all.Go(func() {
				for turns := make(chan *gate.Turn, 1); time.Now().Before(end); {
					g.Join("", caller%40, func(turn *gate.Turn) { turns <- turn })
					if turn := <-turns; turn == nil {
						time.Sleep(time.Second)
					} else {
						time.AfterFunc(longestSeat, func() { turn.Leave(true) })
						serve()
						turn.Leave(true)
					}
				}
			})
		}
		leases := make([]time.Duration, 2000)
		for i := range leases {
			time.Sleep(10 * time.Millisecond)
			all.Go(func() {
				leases[i] = serve()
				g.LeaseTook(leases[i])
			})
		}
		if all.Wait(); slices.Max(leases[250:]) > 50*time.Millisecond {
			t.Errorf("after 2.5 s, a Lease still took %v", slices.Max(leases[250:]))
		}
	})
}
