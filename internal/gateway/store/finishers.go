package store

import (
	"context"
	"sync/atomic"
	"time"
)

const mostUnfinished = 8192

// finishers run what follows a call, which is half of the gateway's work for a write. The goroutines that
// read the routers' answers are too few for that. journal/gateway-loops.md has the figures.
type finishers struct {
	due    chan finish
	waited atomic.Int64 // by the last that was begun
}

type finish struct {
	run   func()
	since time.Time
}

func (f *finishers) start(ctx context.Context, count int) {
	f.due = make(chan finish, mostUnfinished)
	for range count {
		go func() {
			for next := <-f.due; next.run != nil; next = <-f.due {
				f.waited.Store(int64(time.Since(next.since)))
				next.run()
			}
		}()
		context.AfterFunc(ctx, func() { f.due <- finish{} })
	}
}

// add never waits.
func (f *finishers) add(run func()) {
	select {
	case f.due <- finish{run, time.Now()}:
	default:
		go run()
	}
}

// Lag returns how long an answer now waits in the gateway.
func (s *Shard) Lag() time.Duration {
	if len(s.finishers.due) == 0 {
		return 0
	}
	return time.Duration(s.finishers.waited.Load())
}
