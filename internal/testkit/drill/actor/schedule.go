package actor

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	// A schedule of more than floodRate requests a second wakes once in floodNap, since waking costs more
	// than a request does. What that delays counts as latency.
	floodRate, floodNap = 20_000, time.Millisecond
	// longestNap is how soon a schedule notices a new rate.
	longestNap = 10 * time.Millisecond
	// tooLate is how far behind the generator may be and still send a request.
	tooLate = time.Second
	// batchRequests bounds the requests that are sent on one reading of the clock.
	batchRequests = 256
)

// A Schedule makes requests fall due at even intervals, whatever becomes of earlier ones.
type Schedule struct {
	From, To time.Duration // since the start of the run
	// Rate gives the requests per second at a time since the start. It may be called from several goroutines.
	Rate func(at time.Duration) float64

	batch int64 // in place of batchRequests, for tests
}

// Steady returns a Schedule with one rate.
func Steady(from, to time.Duration, rate float64) Schedule {
	return Schedule{From: from, To: to, Rate: func(time.Duration) float64 { return rate }}
}

// Run calls send for each request as it falls due, and returns after the last. Requests that fall due
// together are first announced to batch, with how late the first of them is.
func (s Schedule) Run(ctx context.Context, start time.Time, batch func(requests int64, late time.Duration), send func(due time.Time)) {
	next := float64(s.From) // nanoseconds, with the fractions that a high rate needs
	var rate float64
	for next < float64(s.To) && ctx.Err() == nil {
		now := time.Since(start)
		if wait := time.Duration(next) - now; wait > 0 {
			if rate > floodRate {
				wait = max(wait, floodNap)
			}
			time.Sleep(min(wait, longestNap))
			continue
		}
		rate = s.Rate(time.Duration(next))
		if rate <= 0 {
			next += float64(longestNap)
			continue
		}
		interval := float64(time.Second) / rate
		due := min(cmp.Or(s.batch, batchRequests), 1+int64((float64(min(now, s.To-1))-next)/interval))
		batch(due, now-time.Duration(next))
		for range due {
			send(start.Add(time.Duration(next)))
			next += interval
		}
	}
}

// Pace runs a schedule and returns at its end. It counts each request as offered; send
// must see that it is finished. One that the generator is too late for is finished as unsent.
func (e *Env) Pace(ctx context.Context, s Schedule, flow *record.Flow, send func(due time.Time)) {
	if e.Plan.Staggered {
		s.From += time.Duration(rand.Float64() * float64(time.Second) / max(1, s.Rate(s.From)))
	}
	var inTime bool
	s.Run(ctx, e.Start, func(requests int64, late time.Duration) {
		flow.Offer(requests, late)
		inTime = late < cmp.Or(e.tooLate, tooLate)
	}, func(due time.Time) {
		if inTime {
			send(due)
		} else {
			flow.Finish(due, record.Unsent, "the generator was too late")
		}
	})
	e.SleepUntil(ctx, s.To)
}

// SleepUntil waits for a time since the start of the run, and returns false if ctx ends first.
func (e *Env) SleepUntil(ctx context.Context, at time.Duration) bool {
	return pause.For(ctx, time.Until(e.Start.Add(at)))
}
