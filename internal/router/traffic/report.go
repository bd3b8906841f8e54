package traffic

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
)

const (
	reportEvery = time.Second
	logEvery    = 10 * time.Second

	noticeableWait = time.Millisecond // on average
)

// A Report is about a second of one shard's traffic.
type Report struct {
	Shard     string            `json:"shard"`
	Rates     [outcomes]float64 `json:"rates"` // per second, by Outcome
	Writes    Histogram         `json:"writes"`
	Reads     Histogram         `json:"reads"`
	Waiting   int               `json:"waiting"`
	Served    uint64            `json:"served"`               // writes that left the queue
	Waited    time.Duration     `json:"waited_ns"`            // the sum of their waits
	LimitedBy string            `json:"limited_by,omitempty"` // set if writes had to wait
	Heaviest  []*Tenant         `json:"heaviest"`
}

// Shed returns the requests a second that were refused with a hint to retry.
func (r Report) Shed() float64 { return r.Rates[Refused] + r.Rates[NoSpace] + r.Rates[Capped] }

// Merge combines the reports of several routers into one for each shard, in order of first appearance.
func Merge(reports []Report) []Report {
	var merged []Report
	index := map[string]int{}
	var tenants []map[string]*Tenant
	for _, r := range reports {
		i, seen := index[r.Shard]
		if !seen {
			i, index[r.Shard] = len(merged), len(merged)
			merged, tenants = append(merged, Report{Shard: r.Shard}), append(tenants, map[string]*Tenant{})
		}
		sum := &merged[i]
		for o, rate := range r.Rates {
			sum.Rates[o] += rate
		}
		sum.LimitedBy = cmp.Or(sum.LimitedBy, r.LimitedBy)
		sum.Writes.Add(r.Writes)
		sum.Reads.Add(r.Reads)
		sum.Waiting, sum.Served, sum.Waited = sum.Waiting+r.Waiting, sum.Served+r.Served, sum.Waited+r.Waited
		for _, t := range r.Heaviest {
			old := cmp.Or(tenants[i][t.Name], &Tenant{})
			tenants[i][t.Name] = &Tenant{
				Name: t.Name, Requests: old.Requests + t.Requests, Shed: old.Shed + t.Shed, Cost: old.Cost + t.Cost, Took: old.Took + t.Took,
				Workloads: old.Workloads.plus(t.Workloads),
			}
		}
	}
	for i := range merged {
		merged[i].Heaviest = heaviest(tenants[i], maxTenants)
	}
	return merged
}

// totals are a meter's counts since it began.
type totals struct {
	at        time.Time
	requests  [outcomes]uint64
	latency   [kinds]Histogram
	waiting   int
	served    uint64
	waited    time.Duration
	limitedBy string
}

func (m *Meter) totals() totals {
	t := totals{at: time.Now()}
	for i, queue := range m.queue() {
		t.waiting, t.served, t.waited = t.waiting+queue.Waiting, t.served+queue.Served, t.waited+queue.Waited
		t.limitedBy = cmp.Or(t.limitedBy, queue.LimitedBy)
		level := &m.levels[i]
		for verb := range level.requests {
			for o := range t.requests {
				t.requests[o] += level.requests[verb][o].Load()
			}
		}
		for kind := range t.latency {
			t.latency[kind].Add(level.latency[kind].load())
		}
	}
	return t
}

// Report returns the newest report. The caller must not change it.
func (m *Meter) Report() Report {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.last
}

func (m *Meter) cutReport() Report {
	m.mu.Lock()
	defer m.mu.Unlock()
	now, before := m.totals(), m.cut
	seconds := now.at.Sub(before.at).Seconds()
	r := Report{
		Shard: m.shard, Waiting: now.waiting, Served: now.served - before.served, Waited: now.waited - before.waited,
		Heaviest: m.tenants.cut(seconds),
	}
	if r.Waiting > 0 && r.Served == 0 || r.Waited > time.Duration(r.Served)*noticeableWait {
		r.LimitedBy = now.limitedBy
	}
	for o := range r.Rates {
		r.Rates[o] = float64(now.requests[o]-before.requests[o]) / seconds
	}
	for i := range r.Writes {
		r.Writes[i] = now.latency[write][i] - before.latency[write][i]
		r.Reads[i] = now.latency[read][i] - before.latency[read][i]
	}
	m.cut, m.last = now, r
	return r
}

// Run cuts reports until ctx ends. It logs slow requests, and who is being shed: at once, then
// every ten seconds at most, and once more when shedding has ended.
func (m *Meter) Run(ctx context.Context, log *slog.Logger) {
	ticker := time.NewTicker(reportEvery)
	defer ticker.Stop()
	var shedAt, loggedAt time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-ticker.C:
			r := m.cutReport()
			for i := range m.levels {
				m.levels[i].slow.log(log, admission.Level(i), r)
			}
			switch {
			case r.Shed() > 0:
				if shedAt = now; now.Sub(loggedAt) >= logEvery {
					loggedAt = now
					logShedding(log, r)
				}
			case !shedAt.IsZero() && now.Sub(shedAt) >= logEvery:
				shedAt = time.Time{}
				log.Info("no longer shedding", "shard", m.shard)
			}
		}
	}
}

func logShedding(log *slog.Logger, r Report) {
	var worst Tenant
	if len(r.Heaviest) > 0 {
		worst = *slices.MaxFunc(r.Heaviest, func(a, b *Tenant) int { return cmp.Compare(a.Shed, b.Shed) })
	}
	if worst.Shed == 0 {
		worst.Name = "(none of the heaviest)"
	}
	log.Warn("shedding requests", "shard", r.Shard, "limited_by", r.LimitedBy, "most_shed", worst.Name, "its_shed_per_s", int(worst.Shed),
		"ok_per_s", int(r.Rates[OK]), "refused_per_s", int(r.Rates[Refused]),
		"no_space_per_s", int(r.Rates[NoSpace]), "capped_per_s", int(r.Rates[Capped]))
}
