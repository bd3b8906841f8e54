// Package awake times other programs' silence by a clock that slows down while this process is starved.
//
// A process whose goroutines wait seconds for their turns has neither sent its question nor read the answer when an ordinary timeout ends.
// The clock's goroutine waits in the same queue, and each of its turns counts for at most longestStep. Otherwise the clock keeps real time.
package awake

import (
	"context"
	"runtime"
	"sync"
	"time"
)

const tickEvery, longestStep = 20 * time.Millisecond, 50 * time.Millisecond

type clock struct {
	mu      sync.Mutex
	reading time.Duration
	ticked  time.Time
}

var process = sync.OnceValue(func() *clock {
	c := &clock{ticked: time.Now()}
	go func() {
		for {
			time.Sleep(tickEvery)
			runtime.Gosched() // a timer's goroutine passes the queue, and one that a socket wakes does not
			c.tick()
		}
	}()
	return c
})

func (c *clock) tick() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reading, c.ticked = c.nowLocked(), time.Now()
}

func (c *clock) now() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nowLocked()
}

func (c *clock) nowLocked() time.Duration { return c.reading + min(time.Since(c.ticked), longestStep) }

// AfterFunc calls f in a goroutine once the clock has advanced by d, unless ctx has ended by then.
func AfterFunc(ctx context.Context, d time.Duration, f func()) {
	due := process().now() + d
	var check func()
	check = func() {
		switch left := due - process().now(); {
		case ctx.Err() != nil:
		case left > 0:
			time.AfterFunc(max(left, time.Millisecond), check)
		default:
			f()
		}
	}
	time.AfterFunc(d, check)
}

// WithTimeout returns a context whose cause is context.DeadlineExceeded once the clock has advanced by d.
func WithTimeout(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	AfterFunc(ctx, d, func() { cancel(context.DeadlineExceeded) })
	return ctx, func() { cancel(nil) }
}
