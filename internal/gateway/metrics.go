package gateway

import (
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/gateway/gate"
)

// An outcome is what became of a request.
type outcome int

const (
	forwarded outcome = iota // an apiserver answered it
	answered                 // the gateway did, having stored it
	shed                     // a gate refused it, or the store
	noRoom
	rejected // for its certificate or its body
	unsent
	lost   // it was sent, and got no answer
	failed // it was for a Lease, and an apiserver answered with 429 or a server error. Or a strict audit log did not take its record
	putOff // it was for the status of a pod whose workload floods, which its kubelet will send again
	outcomes
)

var outcomeNames = [outcomes]string{"forwarded", "direct", "shed", "no_room", "rejected", "unsent", "lost", "failed", "put_off"}

// No label holds a caller's text.
type metrics struct {
	requests              *prometheus.CounterVec
	times                 *prometheus.HistogramVec
	slowWatches, sentAway prometheus.Counter
	strain, weight        prometheus.Gauge

	counters  [apicall.Kinds][outcomes]prometheus.Counter
	observers [apicall.Kinds]prometheus.Observer
}

func newMetrics() *metrics {
	m := &metrics{
		requests: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "keyspace_gateway_requests_total", Help: "Requests, by what became of them.",
		}, []string{"kind", "outcome"}),
		times: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "keyspace_gateway_request_seconds", Help: "From the arrival of a forwarded or direct request to the beginning of its answer.",
			Buckets: []float64{0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1, 2.5, 10},
		}, []string{"kind"}),
		slowWatches: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "keyspace_gateway_slow_watches_ended_total", Help: "Watches that were ended since there was no room for what their callers had yet to read.",
		}),
		sentAway: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "keyspace_gateway_connections_sent_away_total", Help: "Connections that were ended so that their callers would move to an emptier gateway.",
		}),
		strain: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "keyspace_gateway_strain_ratio", Help: "The part of the last 30 s in which the gateway's link was full, or twice that in which it was short of cores, up to 1.",
		}),
		weight: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "keyspace_gateway_share_ratio", Help: "The gateway's share of the connections, beside that of one which has not been overworked.",
		}),
	}
	m.weight.Set(1)
	for kind := range apicall.Kind(apicall.Kinds) {
		m.observers[kind] = m.times.WithLabelValues(kind.String())
		for o, name := range outcomeNames {
			m.counters[kind][o] = m.requests.WithLabelValues(kind.String(), name)
		}
	}
	return m
}

func (m *metrics) count(kind apicall.Kind, o outcome) { m.counters[kind][o].Inc() }

func (m *metrics) served(kind apicall.Kind, o outcome, took time.Duration) {
	m.count(kind, o)
	m.observers[kind].Observe(took.Seconds())
}

// Register adds the gateway's metrics to a registry.
func (g *Gateway) Register(registry prometheus.Registerer) {
	g.options.Audit.Register(registry)
	h := g.handler
	registry.MustRegister(h.metrics.requests, h.metrics.times, h.metrics.slowWatches, h.metrics.sentAway, h.metrics.strain, h.metrics.weight)
	gauge := func(name, help string, labels prometheus.Labels, read func() float64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, read))
	}
	gauge("keyspace_gateway_connections", "Callers' open connections.", nil, func() float64 { return float64(g.front.Connections()) })
	gauge("keyspace_gateway_connections_limit", "The most that the memory and the limit on open files allow.", nil, func() float64 { return float64(g.front.MostConnections) })
	gauge("keyspace_gateway_watches", "Watches under way.", nil, func() float64 { return float64(h.watches.open.Load()) })
	gauge("keyspace_gateway_watches_resuming", "Watches that have lost their apiserver, and wait for their turn at another.", nil, func() float64 { return float64(g.apiservers.Resumptions().Waiting) })
	registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "keyspace_gateway_watches_resumed_total", Help: "Times that the gateway has resumed a watch, unseen by its caller.",
	}, func() float64 { return float64(g.apiservers.Resumptions().Resumed) }))
	gauge("keyspace_gateway_room_used_ratio", "The part of the memory for requests that they have claimed.", nil, h.room.Full)
	gauge("keyspace_gateway_full_ratio", "How near the gateway is to its limit on connections or on watches, whichever is nearer.", nil, g.fullness)
	gauge("keyspace_gateway_certificate_expiry_timestamp_seconds", "When the first ends of the serving certificate, the front proxy's and that for the store.", nil, func() float64 {
		c := g.credentials.Load()
		first := min(c.Serving.Leaf.NotAfter.Unix(), c.Proxy.Leaf.NotAfter.Unix())
		if direct := g.options.Direct; direct != nil && direct.Trust != nil {
			first = min(first, direct.Trust.Expiry().Unix())
		}
		return float64(first)
	})
	gauge("keyspace_gateway_lists", "Lists, and watches that begin with every object.", prometheus.Labels{"state": "waiting"}, func() float64 { return float64(h.lists.Stats().Waiting) })
	gauge("keyspace_gateway_lists", "Lists, and watches that begin with every object.", prometheus.Labels{"state": "under_way"}, func() float64 { return float64(h.lists.Stats().UnderWay) })
	counter := func(name, help string, read func() int64) {
		registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(read()) }))
	}
	gauge("keyspace_gateway_served_watches", "Watches under way that the gateway serves from its feeds.", nil, func() float64 { return float64(h.served.Stats().Watches) })
	const feedsHelp = "The gateway's own watches, from which it serves its callers'. Those of a forbidden or broken one are forwarded."
	gauge("keyspace_gateway_feeds", feedsHelp, prometheus.Labels{"state": "open"}, func() float64 { return float64(h.served.Stats().Feeds) })
	gauge("keyspace_gateway_feeds", feedsHelp, prometheus.Labels{"state": "forbidden"}, func() float64 { return float64(h.served.Stats().ForbiddenFeeds) })
	gauge("keyspace_gateway_feeds", feedsHelp, prometheus.Labels{"state": "broken"}, func() float64 { return float64(h.served.Stats().BrokenFeeds) })
	counter("keyspace_gateway_served_lists_total", "Lists, and watches that begin with every object, that were answered from a shared list.", func() int64 { return h.served.Stats().Lists })
	counter("keyspace_gateway_served_watches_behind_total", "Served watches that were ended since their callers fell behind the events that the gateway keeps.", func() int64 { return h.served.Stats().SlowWatches })
	gauge("keyspace_gateway_link_window_bytes", "How much the gateway lets be on its way to its callers at once.", nil, func() float64 { return float64(h.link.Stats().WindowBytes) })
	gauge("keyspace_gateway_held_events", "Events whose answers wait for room on the gateway's network link.", nil, func() float64 { return float64(h.link.Stats().HeldEvents) })
	registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "keyspace_gateway_link_full_seconds_total", Help: "Time in which Events, lists or served watches have waited for room on the gateway's network link.",
	}, func() float64 { return h.link.Stats().Busy.Seconds() }))
	gates := map[string]interface{ Stats() gate.Stats }{"events": h.events, "statuses": h.statuses, "arrivals": h.arrivals, "others": h.others}
	if h.direct != nil {
		gates["direct"] = h.directEvents
		registry.MustRegister(whyForwarded(h.direct.Clearance))
		for _, op := range h.direct.Clearance.Ops {
			gauge("keyspace_gateway_direct", "1 while the gateway may make such writes itself. Otherwise its log says why.", prometheus.Labels{"write": op.String()}, func() float64 {
				return oneIf(h.direct.Clearance.ClearsAsARule(op))
			})
		}
	}
	const seatsHelp, waitingHelp = "How many of a gate's requests may be under way at once.", "Requests that wait for a seat."
	for name, of := range gates {
		labels := prometheus.Labels{"gate": name}
		gauge("keyspace_gateway_seats", seatsHelp, labels, func() float64 { return float64(of.Stats().Seats) })
		gauge("keyspace_gateway_waiting", waitingHelp, labels, func() float64 { return float64(of.Stats().Waiting) })
	}
	flooding := prometheus.Labels{"gate": "flooding_pods"}
	gauge("keyspace_gateway_seats", seatsHelp, flooding, func() float64 { return float64(h.podTurns.Stats(time.Now()).Seats) })
	gauge("keyspace_gateway_waiting", waitingHelp, flooding, func() float64 { return float64(h.podTurns.Stats(time.Now()).Waiting) })
	for _, server := range g.apiservers.Servers() {
		gauge("keyspace_gateway_apiserver_ready", "1 while an apiserver is ready and takes the gateway for a front proxy.", prometheus.Labels{"apiserver": server.Host}, func() float64 {
			return oneIf(server.Ready())
		})
		gauge("keyspace_gateway_apiserver_watches", "Known callers' plain watches that an apiserver serves for this gateway.", prometheus.Labels{"apiserver": server.Host}, func() float64 {
			return float64(server.Watches())
		})
	}
}

// whyForwarded exports the present reason for each kind of write that is not direct.
func whyForwarded(c *clearance.Clearance) prometheus.CollectorFunc {
	description := prometheus.NewDesc("keyspace_gateway_forwarding", "1 while such writes are not direct, with the reason that the log gives.", []string{"write", "because"}, nil)
	return func(out chan<- prometheus.Metric) {
		for _, op := range c.Ops {
			var because string
			if _, reason := c.WhyForwarded(op); reason != nil {
				because = strings.ToValidUTF8(reason.Error(), "?")
			}
			out <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, oneIf(because != ""), op.String(), because)
		}
	}
}

func oneIf(holds bool) float64 {
	if holds {
		return 1
	}
	return 0
}
