package overload

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/testkit/knownbug"
)

// A blocked namespace's callers send again as soon as they are refused, on the connection that a quiet tenant uses too.
func TestAQuietTenantPassesCallersThatRetryAtOnce(t *testing.T) {
	const retriers = 4000
	harness.Cores(t, 4)
	c := harness.Start(t, harness.Options{Config: layout})
	kv := c.Client("")
	run(t, c, "cap", "shop", "--rate=0")
	expectPut(t, kv, "/registry/events/bank/e", nil)
	ctx, stop := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	var refused atomic.Int64
	defer callers.Wait()
	defer stop()
	for range retriers {
		callers.Go(func() {
			for ctx.Err() == nil {
				_, _ = kv.Put(ctx, "/registry/events/shop/e", "")
				refused.Add(1)
			}
		})
	}
	var slow error
	var passedBy []int64
	for puts, end := 0, time.Now().Add(harness.Patience); puts < 9 || slow == nil && time.Now().Before(end); puts++ { // the first may come before the callers
		began, before := time.Now(), refused.Load()
		expectPut(t, kv, "/registry/events/bank/e", nil)
		ahead := refused.Load() - before
		passedBy = append(passedBy, ahead)
		if ahead > 1000 {
			slow = fmt.Errorf("a quiet put took %v, behind %d retries", time.Since(began), ahead)
		}
	}
	// The put goes through the connection's queue, and so does the router's ping before it. How long each turn takes depends on the client's cores.
	slices.Sort(passedBy)
	t.Logf("the quiet puts were passed by %v retries", passedBy)
	if passedBy[len(passedBy)/2] > 3*retriers {
		t.Error("they wait for more than their turns")
	}
	knownbug.Shows(t, "a quiet tenant waits behind retries on its connection", slow)
}
