package traffic

import (
	"github.com/prometheus/client_golang/prometheus"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/admission"
)

type descriptions struct {
	requests, latency, waiting, overloaded, wait           *prometheus.Desc
	tenantRequests, tenantShed, tenantBytes, tenantLatency *prometheus.Desc
}

const labelledTenants = 10

func describe(shard string) descriptions {
	desc := func(name, help string, labels ...string) *prometheus.Desc {
		return prometheus.NewDesc(name, help, labels, prometheus.Labels{"shard": shard})
	}
	return descriptions{
		requests:   desc("keyspace_requests_total", "Requests answered.", "level", "verb", "outcome"),
		latency:    desc("keyspace_request_seconds", "Time in the router and shard of requests that succeeded.", "level", "kind"),
		waiting:    desc("keyspace_queue_length", "Writes waiting in the fair queue.", "level"),
		overloaded: desc("keyspace_queue_overloaded", "1 while the fair queue refuses the flows that ask for more than their share.", "level"),
		wait:       desc("keyspace_queue_wait_seconds", "Time that writes waited in the fair queue before they were sent.", "level"),

		tenantRequests: desc("keyspace_tenant_requests_per_second", "Requests that one of the heaviest tenants offered in the last second.", "tenant"),
		tenantShed:     desc("keyspace_tenant_shed_per_second", "Those of them that were refused for overload, space or a cap.", "tenant"),
		tenantBytes:    desc("keyspace_tenant_bytes_per_second", "The cost of all that it offered.", "tenant"),
		tenantLatency:  desc("keyspace_tenant_request_seconds", "The mean time of those that were not refused.", "tenant"),
	}
}

// Describe implements prometheus.Collector.
func (m *Meter) Describe(out chan<- *prometheus.Desc) {
	d := m.metrics
	for _, desc := range []*prometheus.Desc{d.requests, d.latency, d.waiting, d.overloaded, d.wait, d.tenantRequests, d.tenantShed, d.tenantBytes, d.tenantLatency} {
		out <- desc
	}
}

// Collect implements prometheus.Collector. A level's series appear with its
// first request. Each verb that it has seen has every outcome, so that a rate
// notices the first refusal.
func (m *Meter) Collect(out chan<- prometheus.Metric) {
	m.collectTenants(out)
	for i, queue := range m.queue() {
		level, name, used := &m.levels[i], admission.Level(i).String(), queue.Waiting > 0
		for verb := range level.requests {
			var counts [outcomes]uint64
			for o := range counts {
				counts[o] = level.requests[verb][o].Load()
			}
			if counts == [outcomes]uint64{} {
				continue
			}
			used = true
			for o, n := range counts {
				out <- prometheus.MustNewConstMetric(m.metrics.requests, prometheus.CounterValue, float64(n), name, access.Verb(verb).String(), Outcome(o).String())
			}
		}
		if !used {
			continue
		}
		for kind := range level.latency {
			out <- level.latency[kind].metric(m.metrics.latency, name, kindNames[kind])
		}
		out <- prometheus.MustNewConstMetric(m.metrics.waiting, prometheus.GaugeValue, float64(queue.Waiting), name)
		overloaded := 0.0
		if queue.Overloaded {
			overloaded = 1
		}
		out <- prometheus.MustNewConstMetric(m.metrics.overloaded, prometheus.GaugeValue, overloaded, name)
		out <- prometheus.MustNewConstSummary(m.metrics.wait, queue.Served, queue.Waited.Seconds(), nil, name)
	}
}

func (m *Meter) collectTenants(out chan<- prometheus.Metric) {
	tenants := m.Report().Heaviest
	for _, t := range tenants[:min(len(tenants), labelledTenants)] {
		gauge := func(desc *prometheus.Desc, value float64) {
			out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, t.Name)
		}
		gauge(m.metrics.tenantRequests, t.Requests)
		gauge(m.metrics.tenantShed, t.Shed)
		gauge(m.metrics.tenantBytes, t.Cost)
		if t.Requests > t.Shed {
			gauge(m.metrics.tenantLatency, t.Took/(t.Requests-t.Shed))
		}
	}
}

func (h *liveHistogram) metric(desc *prometheus.Desc, labels ...string) prometheus.Metric {
	counts := h.load()
	cumulative := make(map[float64]uint64, len(bounds))
	var total uint64
	for i, bound := range bounds {
		total += counts[i]
		cumulative[bound.Seconds()] = total
	}
	return prometheus.MustNewConstHistogram(desc, total+counts[len(bounds)], float64(h.sum.Load())/1e6, cumulative, labels...)
}
