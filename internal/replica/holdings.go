package replica

import (
	"encoding/json"
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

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
	h := Holdings{Revision: stats.Revision, BudgetBytes: c.Share().BudgetBytes, UsedBytes: stats.Used(), EmptyLeaseBytes: stats.LeaseBytes * stats.EmptyLeases}
	h.Largest, h.Tenants = store.Holders(mostHolders)
	w.Header().Set("Content-Type", "application/json")
	return json.NewEncoder(w).Encode(h)
}

func (p *process) holdingsCollector() prometheus.Collector {
	const labelledHolders = 10
	desc := prometheus.NewDesc("tenant_bytes", "What one of the largest tenants holds of used_bytes. Only a leader has it.", []string{"tenant"}, nil)
	return prometheus.CollectorFunc(func(to chan<- prometheus.Metric) {
		c := p.core.Load()
		if c == nil || c.status().Role != RoleLeader {
			return
		}
		largest, _ := c.store.Load().Holders(labelledHolders)
		held := map[string]int64{}
		for _, h := range largest {
			held[strings.ToValidUTF8(h.Prefix, "?")] += h.Bytes
		}
		for tenant, bytes := range held {
			to <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(bytes), tenant)
		}
	})
}
