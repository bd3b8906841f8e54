package overload

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/testkit/knownbug"
)

// A blocked namespace's callers send again as soon as they are refused, on the connection that a quiet tenant uses too.
func TestAQuietTenantPassesCallersThatRetryAtOnce(t *testing.T) {
	c := harness.Start(t, harness.Options{Config: layout})
	kv := c.Client("")
	run(t, c, "cap", "shop", "--rate=0")
	expectPut(t, kv, "/registry/events/bank/e", nil)
	ctx, stop := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	var refused atomic.Int64
	defer callers.Wait()
	defer stop()
	for range 4000 {
		callers.Go(func() {
			for ctx.Err() == nil {
				_, _ = kv.Put(ctx, "/registry/events/shop/e", "")
				refused.Add(1)
			}
		})
	}
	var slow error
	for puts, end := 0, time.Now().Add(harness.Patience); puts < 3 || slow == nil && time.Now().Before(end); puts++ { // the first may come before the callers
		began, before := time.Now(), refused.Load()
		if err := put(t, kv, "/registry/events/bank/e", 1); !errors.Is(err, rpctypes.ErrTimeout) { // which is a long wait
			check(t, err)
		}
		if ahead := refused.Load() - before; ahead > 1000 {
			slow = fmt.Errorf("a quiet put took %v, behind %d retries", time.Since(began), ahead)
		}
	}
	knownbug.Shows(t, "a quiet tenant waits behind retries on its connection", slow)
}
