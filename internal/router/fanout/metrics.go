package fanout

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Register exports the hub's Stats, labelled with its shard's name.
func (h *Hub) Register(metrics prometheus.Registerer, shard string) {
	factory := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"shard": shard}, metrics))
	gauge := func(name, help string, value func(Stats) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value(h.Stats())) })
	}
	counter := func(name, help string, value func(Stats) int64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(value(h.Stats())) })
	}
	gauge("keyspace_watches", "Open watches.", func(s Stats) int64 { return int64(s.Watches) })
	gauge("keyspace_watches_catching_up", "Watches that wait for history from a replica.", func(s Stats) int64 { return int64(s.CatchingUp) })
	gauge("keyspace_watch_history_bytes", "History that the router holds for its watches.", func(s Stats) int64 { return s.HistoryBytes })
	gauge("keyspace_watch_feed_lag_revisions", "How far the feed is short of what the shard had half a second ago.", func(s Stats) int64 { return s.FeedLag })
	counter("keyspace_watch_overtake_bytes_total", "Events read for quiet watches ahead of a late feed.", func(s Stats) int64 { return s.OvertakeBytes })
	counter("keyspace_watch_feed_bytes_total", "New events read from replicas.", func(s Stats) int64 { return s.FeedBytes })
	counter("keyspace_watch_catch_up_bytes_total", "Older events read from replicas.", func(s Stats) int64 { return s.CatchUpBytes })
	counter("keyspace_watch_catch_up_reads_total", "Reads of older events.", func(s Stats) int64 { return s.CatchUpReads })
}
