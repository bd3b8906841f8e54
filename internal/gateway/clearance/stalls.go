package clearance

import (
	"context"
	"sync"
	"time"

	"example.com/keyspace.git/internal/wire/pause"
)

const (
	shortestStall = 500 * time.Millisecond
	stallsKept    = 64
)

// stalls are the latest spans in which this process did not run. It asked nothing in them, so they show nobody else's silence. They are safe for concurrent use.
type stalls struct {
	mu    sync.Mutex
	ranAt time.Time
	spans []span
}

type span struct{ from, to time.Time }

func newStalls() *stalls { return &stalls{ranAt: time.Now()} }

func watchStalls(ctx context.Context) *stalls {
	s := newStalls()
	go func() {
		for pause.For(ctx, shortestStall/2) {
			s.since(time.Now())
		}
	}()
	return s
}

// since returns how much of the time after t was lost to stalls.
func (s *stalls) since(t time.Time) (lost time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if now.Sub(s.ranAt) > shortestStall {
		s.spans = append(s.spans[max(len(s.spans)+1-stallsKept, 0):], span{s.ranAt, now})
	}
	s.ranAt = now
	for _, stall := range s.spans {
		lost += max(min(stall.to.Sub(stall.from), stall.to.Sub(t)), 0)
	}
	return lost
}
