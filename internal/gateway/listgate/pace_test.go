package listgate

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const getTime = time.Millisecond

// getOnce makes a small get, and returns how long it waited at the gate.
func getOnce(t *testing.T, g *Gate, resource string, flow uint64, underWay func(change int)) time.Duration {
	began, verdict := time.Now(), make(chan *Read, 1)
	g.Enter(context.Background(), Request{resource, ShapeOfGet(flow, resource), flow, accounts.Add(1), Get}, func(r *Read) { verdict <- r })
	read := <-verdict
	if read == nil {
		t.Error("a get was refused")
	}
	waited := time.Since(began)
	underWay(1)
	time.Sleep(getTime)
	underWay(-1)
	read.Began(http.StatusOK, "")
	read.End(true)
	return waited
}

func TestAFloodOfGetsIsSpreadEvenlyAtItsRateAndSlowsNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const apiservers, callers, resources = 2, 300, 3
		g := New()
		g.Share(apiservers, 1, 0)
		ctx, stop := context.WithCancel(t.Context())
		var all sync.WaitGroup
		var answered, underWay atomic.Int64
		for i := range callers {
			all.Go(func() {
				for ctx.Err() == nil {
					getOnce(t, g, fmt.Sprint("resource-", i%resources), agents, func(change int) { underWay.Add(int64(change)) })
					answered.Add(1)
				}
			})
		}
		time.Sleep(200 * time.Millisecond)
		before, began, most := answered.Load(), time.Now(), int64(0)
		for range 500 {
			waited := getOnce(t, g, "resource-0", controller, uncounted)
			if waited > 0 {
				t.Errorf("another user's get waited %v", waited)
			}
			most = max(most, underWay.Load())
		}
		rate, wanted := float64(answered.Load()-before)/time.Since(began).Seconds(), float64(apiservers*getsPerAPIServer)
		if rate < 0.95*wanted || rate > 1.05*wanted || most > 4 {
			t.Errorf("the flood got %.0f gets a second, where %.0f are due, and had up to %d under way", rate, wanted, most)
		}
		stop()
		all.Wait()
		time.Sleep(3 * burstTime)
		getOnce(t, g, "resource-0", controller, uncounted)
		expectIdle(t, g)
		if len(g.paces.paidUntil) != 1 {
			t.Errorf("the gate remembers %d flows", len(g.paces.paidUntil))
		}
	})
}

func TestABurstOfGetsIsNotSlowedDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers = 20
		g := New()
		var all sync.WaitGroup
		for range callers {
			all.Go(func() {
				for range getsPerAPIServer / callers {
					waited := getOnce(t, g, "secrets", controller, uncounted)
					if waited > 0 {
						t.Errorf("a get waited %v", waited)
					}
				}
			})
		}
		all.Wait()
		expectIdle(t, g)
	})
}
