package replica

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/keyspace.git/internal/replica/proposer"
	"example.com/keyspace.git/internal/replica/state"
)

// metrics are those that the replica updates as it works. The rest are read when scraped.
type metrics struct {
	sync, commit prometheus.Histogram
	changesSent  prometheus.Counter
	relayed      prometheus.Counter
	historyCuts  *prometheus.CounterVec
	archived     *atomic.Int64 // MomentRequest.Archived
}

func (p *process) registerMetrics(diskRate func() int64) metrics {
	labels := prometheus.Labels{"shard": p.self.Shard.Name, "class": string(p.self.Shard.Class), "replica": p.ID}
	registry := prometheus.WrapRegistererWithPrefix("keyspace_replica_", prometheus.WrapRegistererWith(labels, p.Metrics))
	factory := promauto.With(registry)
	gauge := func(name, help string, value func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	flag := func(name, help string, value func(Status) bool) {
		gauge(name, help, func() int64 {
			if value(p.status()) {
				return 1
			}
			return 0
		})
	}
	flag("healthy", "1 if the replica is applying new entries.", func(s Status) bool { return s.Healthy })
	flag("leader", "1 if the replica leads its shard.", func(s Status) bool { return s.Role == RoleLeader })
	flag("recovering", "1 while the replica neither votes nor answers.", func(s Status) bool { return s.Role == RoleRecovering })
	gauge("differing", "The replicas of the group that may not serve, or were lately found to differ.", func() int64 { return int64(len(p.status().Differing)) })
	gauge("term", "The Raft term, which rises with each election.", func() int64 { return int64(p.status().Term) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "election_timeout_seconds", Help: "The silence after which the replica takes its leader or quorum to be gone."}, p.electionTimeout)
	gauge("applied_index", "The last log entry applied.", func() int64 { return int64(p.status().Applied) })
	gauge("revision", "The shard's revision here.", func() int64 { return p.storeStats().Revision })
	gauge("keys", "Keys stored.", func() int64 { return p.storeStats().Keys })
	gauge("ttl_leases", "TTL leases that have not ended.", func() int64 { return p.storeStats().Leases })
	gauge("used_bytes", "Current keys, values and TTL leases with their overhead, which count against the budget.", func() int64 { return p.storeStats().Used() })
	gauge("unpacked_bytes", "What used_bytes would be if no value were packed, as under encryption.", func() int64 { return p.storeStats().Unpacked() })
	gauge("history_bytes", "Superseded keys and values that are still held.", func() int64 { return p.storeStats().AllHistoryBytes() })
	gauge("history_seconds", "The age of the oldest revision that can be read.", func() int64 { return int64(p.storeStats().ServedAge.Seconds()) })
	gauge("budget_bytes", "The most bytes that the shard may use.", func() int64 { return p.Share().BudgetBytes })
	gauge("disk_rate_bytes_per_second", "The rate to which writes to this disk are held for a critical log, or 0 if it has none.", diskRate)
	gauge("disk_bytes", "The size of the log and snapshots.", func() int64 { return p.status().DiskBytes })
	leading := func(name, help string, value func(proposer.Gauges) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help + " 0 on a follower."}, func() float64 { return value(p.flowGauges()) })
	}
	leading("credit_bytes", "The cost that routers may have outstanding at this leader.", func(g proposer.Gauges) float64 { return g.Credit })
	leading("credit_target_seconds", "How long this leader lets writes take under overload.", func(g proposer.Gauges) float64 { return g.Target.Seconds() })
	leading("delivery_bytes_per_second", "The cost that this leader has lately applied in a second, at its best.", func(g proposer.Gauges) float64 { return g.DeliveryRate })
	leading("cpu_shortage_ratio", "How much of their longest waits this striped shard's writes get, since its machine is busy.", func(g proposer.Gauges) float64 { return float64(g.Shortage) })
	leading("follower_limit_bytes_per_second", "The cost a second to which this leader is held for a slow follower, or 0.", func(g proposer.Gauges) float64 { return g.FollowerLimit })

	factory.NewCounterFunc(prometheus.CounterOpts{Name: "overtaken_writes_total", Help: "Writes that this leader had sent again, since a read had come first."}, p.overtakenWrites)

	registry.MustRegister(p.sicknessCollector(), p.holdingsCollector(), prometheus.CollectorFunc(p.collectStageTimes))

	histogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(0.00025, 2, 15)})
	}
	gauge("link_sent_bytes_per_second", "What this machine sends, for all its processes. Feeds move to where it is least.", func() int64 { return p.link.sentPerSecond(p.now()) })
	archived := new(atomic.Int64)
	gauge("archived_timestamp_seconds", "The latest time to which a continuous backup has told this replica that it can restore the shard, or 0.", func() int64 { return archived.Load() / 1000 })
	return metrics{
		archived:    archived,
		historyCuts: factory.NewCounterVec(prometheus.CounterOpts{Name: "history_cuts_total", Help: "Seconds in which history was due for compaction for want of memory, or of room on one of the group's disks."}, []string{"short_of"}),
		changesSent: factory.NewCounter(prometheus.CounterOpts{Name: "changes_sent_bytes_total", Help: "Changes sent to routers for their watches."}),
		relayed:     factory.NewCounter(prometheus.CounterOpts{Name: "relayed_entries_total", Help: "Entries that this leader had one follower pass on to another."}),
		sync:        histogram("log_write_seconds", "Time to write and sync a group of log entries, pacing included."),
		commit:      histogram("commit_seconds", "Time from a batch of writes reaching the leader to its answers."),
	}
}

func (p *process) storeStats() state.Stats {
	if c := p.core.Load(); c != nil {
		return c.store.Load().Stats()
	}
	return state.Stats{}
}

func (p *process) flowGauges() proposer.Gauges {
	c := p.core.Load()
	if c == nil {
		return proposer.Gauges{}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.proposer.Gauges()
}

func (p *process) overtakenWrites() float64 {
	if c := p.core.Load(); c != nil {
		return float64(c.proposer.Overtaken())
	}
	return 0
}

func (p *process) electionTimeout() float64 {
	c := p.core.Load()
	if c == nil {
		return 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return float64(c.node.Status().TimeoutTicks) * tickEvery.Seconds()
}

var stageTimesDesc = prometheus.NewDesc("write_stage_seconds",
	"Time that writes spent at this leader in each stage. round_trip is all that routers saw, the network included.", []string{"stage"}, nil)

func (p *process) collectStageTimes(out chan<- prometheus.Metric) {
	var times proposer.StageTimes
	if c := p.core.Load(); c != nil {
		c.mu.Lock()
		times = c.proposer.StageTimes()
		c.mu.Unlock()
	}
	stages := map[string]proposer.Total{"gathering": times.Gathering, "committing": times.Committing, "applying": times.Applying, "round_trip": times.RoundTrip}
	for stage, total := range stages {
		out <- prometheus.MustNewConstSummary(stageTimesDesc, total.Count, total.Sum.Seconds(), nil, stage)
	}
}
