package tenants

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/router/traffic"
)

// Holders returns who holds the bytes of each shard, up to so many tenants of each, according to its newest replica that answers within a second.
func Holders(ctx context.Context, c *adminapi.Client, tenants int) (holders []traffic.Holder) {
	ctx, cancel := context.WithTimeout(ctx, trafficTimeout)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	newest := make([]replica.Holdings, len(c.Cluster.Shards))
	for i, shard := range c.Cluster.Shards {
		for _, r := range shard.Replicas {
			asking.Go(func() {
				var h replica.Holdings
				err := c.Get(ctx, r.AdminAddress, "/holdings", &h)
				mu.Lock()
				defer mu.Unlock()
				if err == nil && h.Revision > newest[i].Revision {
					newest[i] = h
				}
			})
		}
	}
	asking.Wait()
	for i, h := range newest {
		rest := h.UsedBytes
		add := func(name string, bytes int64) {
			if rest -= bytes; bytes > 0 {
				holders = append(holders, traffic.Holder{Name: name, Shard: c.Cluster.Shards[i].Name, Bytes: bytes, BudgetBytes: h.BudgetBytes})
			}
		}
		named := h.Largest[:min(len(h.Largest), tenants)]
		for _, tenant := range named {
			add(cmp.Or(tenant.Prefix, "(keys with no slash)"), tenant.Bytes)
		}
		add("(TTL leases with no keys)", h.EmptyLeaseBytes)
		if others := h.Tenants - len(named); others > 0 {
			add(fmt.Sprintf("(%d smaller tenants)", others), rest)
		}
	}
	return holders
}
