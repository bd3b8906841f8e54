package actor

import (
	"context"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
)

// queueLength is how many of the nodes' requests kube-apiserver lets wait: 64 queues of 50.
const queueLength = 64 * 50

// seats bounds the writes that are in flight, as an apiserver does. The rest wait
// in order, and those that find the queue full are never sent.
type seats struct {
	count int64
	taken *atomic.Int64
	free  chan struct{} // holds a token if a seat has been given up since one was last waited for
}

// newSeats leaves it to the writes to count themselves in taken.
func newSeats(count int, taken *atomic.Int64) *seats {
	return &seats{count: int64(count), taken: taken, free: make(chan struct{}, 1)}
}

// pace is Env.Pace, but calls send only while a seat is free. It returns once the queue is empty.
func (s *seats) pace(ctx context.Context, env *Env, schedule Schedule, flow *record.Flow, send func(due time.Time)) {
	queue := make(chan time.Time, queueLength)
	go func() {
		defer close(queue)
		env.Pace(ctx, schedule, flow, func(due time.Time) {
			select {
			case queue <- due:
			default:
				flow.Finish(due, record.Unsent, "the queue for a seat was full")
			}
		})
	}()
	for due := range queue {
		for s.taken.Load() >= s.count {
			<-s.free // every write ends, if only by its timeout
		}
		if time.Since(due) > plan.WriteTimeout+env.slack {
			flow.Finish(due, record.Unsent, "no seat came free in time")
			continue
		}
		send(due)
	}
}

// vacated must follow each fall of taken.
func (s *seats) vacated() {
	select {
	case s.free <- struct{}{}:
	default:
	}
}

// stepTimes records how long each step of a write takes. A nil one records nothing, and reads no clock.
type stepTimes map[string]*record.Flow

func newStepTimes(r *record.Recorder) stepTimes {
	steps := stepTimes{}
	for _, name := range record.Steps() {
		steps[name] = r.Flow(name)
	}
	return steps
}

func (s stepTimes) begin() time.Time {
	if s == nil {
		return time.Time{}
	}
	return time.Now()
}

func (s stepTimes) end(step string, began time.Time) {
	if s != nil {
		s[step].Time(began)
	}
}
