package overload

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/conformance/harness"
)

// Every write of the lease shard comes down the stream on which kube-apiserver hears of renewals.
func TestTheLeaseShardRationsWhatIsMoreThanALease(t *testing.T) {
	const key, cost, callers, mostPerSecond = "/registry/leases/shop/x", 15_000, 50, 20 << 20
	c := harness.Start(t, harness.Options{Config: "shards: [leases, default]"})
	kv := c.Client("leases")
	var manyPuts []clientv3.Op
	for i := range cost / 512 {
		manyPuts = append(manyPuts, clientv3.OpPut(fmt.Sprint(key, i), ""))
	}
	mustSwap(t, kv, key, 0, cost)
	node, other := mustSwap(t, kv, nodeLeases+"large", 0, 8000), mustSwap(t, kv, "/registry/leases/bank/large", 0, 8000)
	for name, ops := range map[string][]clientv3.Op{
		"puts":      {clientv3.OpPut(key, noise(cost))},
		"copies":    {clientv3.OpPut(key, "", clientv3.WithIgnoreValue())},
		"many puts": manyPuts,
	} {
		var flood errgroup.Group
		var stored atomic.Int64
		began := time.Now()
		for range callers {
			flood.Go(func() error {
				for time.Since(began) < time.Second {
					if _, err := kv.Txn(t.Context()).Then(ops...).Commit(); err == nil {
						stored.Add(cost)
					} else if !errors.Is(err, rpctypes.ErrTooManyRequests) {
						return err
					}
				}
				return nil
			})
		}
		node, other = mustSwap(t, kv, nodeLeases+"large", node, 8000), mustSwap(t, kv, "/registry/leases/bank/large", other, 8000)
		check(t, flood.Wait())
		if took := time.Since(began); stored.Load() == 0 || float64(stored.Load()) > mostPerSecond*(took.Seconds()+0.25) {
			t.Errorf("%s: %d MiB passed in %v", name, stored.Load()>>20, took)
		}
	}
}
