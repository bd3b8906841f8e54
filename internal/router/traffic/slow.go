package traffic

import (
	"hash/maphash"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
)

// slowAfter is the promised p99 of a renewal.
const slowAfter = 100 * time.Millisecond

// slowRequests picks two of one level's slow requests in each second: the slowest, and one of a flow that is drawn
// evenly from all that had any. So a quiet tenant's request is as likely to be seen as one of a flood's thousands.
type slowRequests struct {
	count          atomic.Int64
	round          atomic.Uint64
	slowest, drawn pick
}

// A pick keeps the request with the highest rank.
type pick struct {
	rank atomic.Uint64
	mu   sync.Mutex
	kept *Request
}

var drawSeed = maphash.MakeSeed()

func (s *slowRequests) note(r *Request) {
	s.count.Add(1)
	s.slowest.offer(uint64(r.Took), r)
	s.drawn.offer(maphash.Comparable(drawSeed, [2]uint64{s.round.Load(), uint64(r.Ticket.Flow)}), r)
}

func (p *pick) offer(rank uint64, r *Request) {
	if rank <= p.rank.Load() {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if rank > p.rank.Load() {
		p.rank.Store(rank)
		p.kept = new(*r)
		p.kept.Key = append([]byte(nil), r.Key[:min(len(r.Key), maxNameBytes)]...)
	}
}

func (p *pick) take() (r *Request) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rank.Store(0)
	r, p.kept = p.kept, nil
	return r
}

func (s *slowRequests) log(log *slog.Logger, level admission.Level, report Report) {
	s.round.Add(1)
	count, slowest, drawn := s.count.Swap(0), s.slowest.take(), s.drawn.take()
	if slowest != nil && drawn != nil && slowest.Ticket.Flow == drawn.Ticket.Flow {
		drawn = nil
	}
	for _, r := range []*Request{slowest, drawn} {
		if r == nil {
			continue
		}
		const precision = 100 * time.Microsecond
		atShard := min(r.AtShard, r.Took)
		log.Warn("slow request", "shard", report.Shard, "priority", level.String(), "client", r.Client.Name(), "address", r.Client.Address(),
			"tenant", r.Tenant(), "verb", r.Verb.String(), "key", string(r.Key), "outcome", r.Outcome.String(),
			"took", r.Took.Round(precision), "in_router", (r.Took - atShard).Round(precision), "at_shard", atShard.Round(precision),
			"limited_by", report.LimitedBy, "slow_per_s", count)
	}
}
