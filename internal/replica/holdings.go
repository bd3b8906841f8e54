package replica

import (
	"encoding/json"
	"net/http"

	"example.com/keyspace.git/internal/replica/state"
)

// Holdings is what GET /holdings answers: who holds the bytes that count against the budget.
type Holdings struct {
	Revision        int64          `json:"revision"`
	BudgetBytes     int64          `json:"budget_bytes"`
	UsedBytes       int64          `json:"used_bytes"`
	EmptyLeaseBytes int64          `json:"empty_lease_bytes"` // of TTL leases with no key
	Tenants         int            `json:"tenants"`
	Largest         []state.Holder `json:"largest"`
}

func (c *core) serveHoldings(w http.ResponseWriter, _ *http.Request) error {
	const mostHolders = 32
	store := c.store.Load()
	stats := store.Stats()
	h := Holdings{Revision: stats.Revision, BudgetBytes: c.Share().BudgetBytes, UsedBytes: stats.Used(), EmptyLeaseBytes: state.LeaseBytes * stats.EmptyLeases}
	h.Largest, h.Tenants = store.Holders(mostHolders)
	w.Header().Set("Content-Type", "application/json")
	return json.NewEncoder(w).Encode(h)
}
