package scenario

import (
	"context"
	"fmt"
	"sync"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/actor"
	"example.com/keyspace.git/internal/testkit/drill/objects"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
)

const (
	// An overload begins by finding the shard's capacity: one namespace offers a little more than
	// is being stored. What is stored over the end of that time is the capacity.
	searchLength   = 12 * time.Second
	capacityLength = 6 * time.Second
	searchFactor   = 1.3
	searchStep     = 250 * time.Millisecond

	overloadFactor = 10
	capacityFlow   = "search for capacity"
	smallGreedy    = "greedy, small values"
	largeGreedy    = "greedy, large values"
)

func overloads() []Scenario {
	crowd := overload("overload-crowd", "by 10,000 namespaces", 10_000, nil)
	retry := overload("overload-retry", "by clients that retry at once", 200, func(f *actor.Flood) { f.RetryAtOnce = true })
	return []Scenario{overload("overload", "by one namespace", 1, nil), crowd, retry, overloadShares()}
}

func overload(name, by string, namespaces int, adjust func(*actor.Flood)) Scenario {
	return Scenario{
		Name:  name,
		About: "the event shard, held to one core, is offered ten times its capacity " + by,
		Shape: func(p *plan.Plan) {
			p.Calls, p.Namespaces, p.Flood, p.Recovery = plan.WritesOnly, namespaces, searchLength+24*time.Second, 4*time.Second
		},
		Parts: func(p *plan.Plan) []Part {
			search, flood := eventFlood(p), eventFlood(p)
			rate := (&capacitySearch{plan: p, stored: search.Written}).rate
			search.Flow, search.Tenant, search.Namespaces = capacityFlow, "capacity", 1
			search.Schedule = actor.Schedule{From: p.Calm, To: p.Calm + searchLength, Rate: rate}
			flood.Skew, flood.PeakRate = 0, 4*p.EventRate
			flood.Schedule = actor.Schedule{From: p.Calm + searchLength, To: p.FloodEnd(), Rate: rate}
			if adjust != nil {
				adjust(flood)
			}
			return []Part{leasePart(), workloadPart(), {"events", []actor.Actor{search, flood, quietTenants(p)}}}
		},
		Script: func(ctx context.Context, s *Stage) error {
			replicas, err := s.ReplicasAt(ctx, 0, "events")
			if err != nil {
				return err
			}
			free, err := confineToOneCore(replicas)
			defer free()
			if err == nil {
				_, err = s.DescribeAt(ctx, s.Plan.Length())
			}
			return err
		},
		Judge: judgeOverload,
	}
}

// quietTenants spreads the quiet events over more namespaces the more there are that flood: beside 10,000, a fair share is a few events a second.
func quietTenants(p *plan.Plan) *actor.Flood {
	quiet := quietTenant(p)
	quiet.Namespaces = 1 + p.Namespaces/20
	return quiet
}

// A capacitySearch is the rate of an overload.
type capacitySearch struct {
	plan   *plan.Plan
	stored func() int64

	mu             sync.Mutex
	offer          float64
	last, baseline storedAt // at the last step, and when the measurement of capacity began
}

type storedAt struct {
	at     time.Duration // since the flood began
	stored int64
}

func (now storedAt) rateSince(then storedAt) float64 {
	return float64(now.stored-then.stored) / (now.at - then.at).Seconds()
}

func (c *capacitySearch) rate(at time.Duration) float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := storedAt{at - c.plan.Calm, c.stored()}
	switch {
	case c.offer == 0:
		c.offer = max(c.plan.EventRate/2, 1)
	case c.last.at >= searchLength || now.at < searchLength && now.at-c.last.at < searchStep:
	case now.at >= searchLength:
		c.offer, c.last = max(c.plan.EventRate, overloadFactor*now.rateSince(c.baseline)), now
	default:
		// One slow moment must not starve the steps after it.
		c.offer, c.last = max(searchFactor*now.rateSince(c.last), c.offer*0.9), now
		if now.at <= searchLength-capacityLength {
			c.baseline = now
		}
	}
	return c.offer
}

func overloadSeconds(r *report.Report) record.Record {
	return r.Seconds.Between(r.Plan.Calm+searchLength, r.Plan.FloodEnd())
}

func judgeOverload(r *report.Report) {
	searchEnd, seconds := r.Plan.Calm+searchLength, overloadSeconds(r)
	capacity := max(1, float64(r.Seconds.Between(searchEnd-capacityLength, searchEnd).Flow(capacityFlow).Stored)/capacityLength.Seconds())
	events, length := seconds.Flow(record.Events), float64(max(1, len(seconds)))
	sent := float64(events.Offered-events.Unsent) / length
	r.Check(report.Target, "events sent at least 9.5 times capacity", fmt.Sprintf("%.0f/s against %.0f/s", sent, capacity), sent >= 9.5*capacity)
	r.CheckShare(report.Target, "events stored, as a share of capacity,", float64(events.Stored)/length/capacity, 0.8)
	r.CheckTime(report.Target, "event refusal p99", events.Refusal.Percentile(99), 100*time.Millisecond)
	r.CheckNone(report.Target, "events timed out", events.Unknown)
	late := r.Seconds.Between(r.Plan.FloodEnd()+2*time.Second, 24*time.Hour).Flow(record.Events)
	r.CheckNone(report.Target, "events answered over 2 s after the flood", late.Stored+late.Refused+late.Unknown)
	judgeQuietTenant(r)
	tenfold := r.Seconds.Between(searchEnd, 24*time.Hour).Flow(record.Quiet)
	r.CheckTime(report.Target, "the same from the start of the tenfold load", tenfold.Write.Percentile(99), 50*time.Millisecond)
}

func judgeQuietTenant(r *report.Report) {
	quiet := r.Seconds.Flow(record.Quiet)
	r.CheckShare(report.Target, "quiet tenant's events stored", quiet.Success(), 0.999)
	r.CheckTime(report.Target, "quiet tenant's write p99", quiet.Write.Percentile(99), 50*time.Millisecond)
}

// overloadShares adds two tenants that want more than a share, one of them with values ten times the size.
func overloadShares() Scenario {
	s := overload("overload-shares", "by 200 namespaces, and two more that should get equal shares", 200, nil)
	parts := s.Parts
	greedy := func(p *plan.Plan) []*actor.Flood {
		tenant := func(flow, name string, kind objects.Kind, rate float64) *actor.Flood {
			return &actor.Flood{
				Flow: flow, Resource: plan.Events, Kind: kind, TTL: plan.EventTTL, Tenant: name, Namespaces: 1,
				Schedule: actor.Steady(p.Calm+searchLength, p.FloodEnd(), rate), PeakRate: rate,
			}
		}
		return []*actor.Flood{tenant(smallGreedy, "small", objects.Event(), p.EventRate/10), tenant(largeGreedy, "large", objects.Pod(), p.EventRate/100)}
	}
	s.Parts = func(p *plan.Plan) []Part {
		tenants := greedy(p)
		return append(parts(p), Part{"greedy", []actor.Actor{tenants[0], tenants[1]}})
	}
	s.Judge = func(r *report.Report) {
		judgeOverload(r)
		var costs []float64
		for _, f := range greedy(&r.Plan) {
			costs = append(costs, float64(overloadSeconds(r).Flow(f.Flow).Stored)*meanCost(&r.Plan, f))
		}
		r.CheckShare(report.Target, "the smaller greedy share, against the larger,", min(costs[0], costs[1])/max(costs[0], costs[1], 1), 0.9)
	}
	return s
}

// meanCost is about what Keyspace charges for one of a flood's writes: the request's bytes and a fixed amount.
func meanCost(p *plan.Plan, f *actor.Flood) float64 {
	const samples, nameBytes, framingBytes, fixed = 1000, 38, 30, 256
	values, key := objects.NewMaker(f.Kind, p.Seed), []byte(p.NamespacePrefix(f.Resource, f.Tenant+"00000"))
	valueBytes := 0
	for i := range uint64(samples) {
		valueBytes += len(values.Append(nil, key, objects.Stamp{Sequence: i}))
	}
	return float64(valueBytes)/samples + float64(2*(len(key)+nameBytes)+framingBytes+fixed)
}
