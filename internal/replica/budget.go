package replica

import (
	"time"

	"keyspace/internal/admission"
	"keyspace/internal/etcdwire"
	"keyspace/internal/state"
)

const (
	// Each key costs about this much beyond its own bytes, which a flood of tiny objects must pay for.
	keyOverheadBytes = 100
	leaseBytes       = 100 // of a TTL lease
)

func budgetUsed(stats state.Stats) int64 {
	return stats.LiveBytes + keyOverheadBytes*stats.Keys + leaseBytes*stats.Leases
}

// withinBudget says whether the shard has room for a put.
func (c *core) withinBudget(put *etcdwire.Op) (retryAfter time.Duration, ok bool) {
	store := c.store.Load()
	stats := store.Stats()
	used := budgetUsed(stats)
	if !c.budget.Tight(used) {
		return 0, true
	}
	f := store.Footing(put.Key, put.Lease)
	g := admission.Growth{
		Tenant: f.Tenant, TTL: f.TTL,
		Held:  int64(float64(f.TenantBytes) / float64(max(stats.LiveBytes, 1)) * float64(used)),
		Bytes: int64(len(put.Key)+len(put.Value)) - f.KeyBytes,
	}
	if f.KeyBytes == 0 {
		g.Bytes += keyOverheadBytes
	}
	return c.budget.Allow(c.now(), used, g)
}
