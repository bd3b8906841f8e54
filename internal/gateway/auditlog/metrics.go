package auditlog

import (
	"github.com/prometheus/client_golang/prometheus"
	"k8s.io/component-base/metrics/legacyregistry"
)

// Register adds the log's metrics to a registry. Those of a nil Log stay at 0.
func (l *Log) Register(registry prometheus.Registerer) {
	if l == nil {
		l = new(Log)
	}
	registry.MustRegister(
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "keyspace_gateway_audit_records_total", Help: "Audit records that were given to the backends.",
		}, func() float64 { return float64(l.records.Load()) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "keyspace_gateway_audit_records_lost_total", Help: "Audit records that a backend has failed to write, or has dropped since its buffer was full.",
		}, lostRecords),
	)
}

// lostRecords reads the backends' own count, which they keep only in Kubernetes' global registry.
func lostRecords() (sum float64) {
	families, _ := legacyregistry.DefaultGatherer.Gather() // after an error it still returns all that it could gather
	for _, family := range families {
		if family.GetName() != "apiserver_audit_error_total" {
			continue
		}
		for _, series := range family.GetMetric() {
			sum += series.GetCounter().GetValue()
		}
	}
	return sum
}
