package clerk

import (
	"github.com/prometheus/client_golang/prometheus"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/host/adminapi"
)

// Register adds the catalog's metrics, which are 0 on every machine but its leader.
func (c *Clerk) Register(metrics prometheus.Registerer) {
	gauge := func(name, help string, labels prometheus.Labels, value func(adminapi.View) int) {
		metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 { return float64(value(c.View())) }))
	}
	is := map[bool]int{true: 1}
	gauge("keyspace_catalog_leader", "1 if this supervisor leads the catalog.", nil, func(v adminapi.View) int { return is[v.Leads] })
	gauge("keyspace_silent_machines", "Machines whose supervisors do not answer the catalog's leader.", nil, func(v adminapi.View) int { return len(v.Silent) })
	gauge("keyspace_stand_in_routers", "Routers that healing has moved away from the endpoints that clients were given.", nil, func(v adminapi.View) int { return len(v.Healing.StandIns) })
	for _, phase := range catalog.Phases {
		gauge("keyspace_healing", "1 for the phase that healing is in.", prometheus.Labels{"phase": string(phase)}, func(v adminapi.View) int { return is[v.Healing.Phase == phase] })
	}
}
