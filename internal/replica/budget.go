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

	maxKnownTTLs = 1024
)

func budgetUsed(stats state.Stats) int64 {
	return stats.LiveBytes + keyOverheadBytes*stats.Keys + leaseBytes*stats.Leases
}

// withinBudget says whether the shard has room for a put. A flood is of creates,
// and would be held to the speed of the store's lock if each were looked up.
func (in *intake) withinBudget(put *etcdwire.Op, creates bool) (retryAfter time.Duration, ok bool) {
	store := in.store.Load()
	stats := store.Stats()
	used := budgetUsed(stats)
	if !in.budget.Tight(used) {
		return 0, true
	}
	tenant, tenantBytes := store.Tenant(put.Key)
	ttl, known := in.ttls[put.Lease]
	var replaced int64
	if !creates || !known {
		replaced, ttl = store.Footing(put.Key, put.Lease)
		if len(in.ttls) == maxKnownTTLs {
			clear(in.ttls)
		}
		if ttl > 0 || put.Lease == 0 { // or else its grant is yet to be applied
			in.ttls[put.Lease] = ttl
		}
	}
	g := admission.Growth{
		Tenant: tenant, TTL: ttl,
		Held:  int64(float64(tenantBytes) / float64(max(stats.LiveBytes, 1)) * float64(used)),
		Bytes: int64(len(put.Key)+len(put.Value)) - replaced,
	}
	if replaced == 0 {
		g.Bytes += keyOverheadBytes
	}
	return in.budget.Allow(in.now(), used, g)
}
