package rpc

import (
	"sync/atomic"
	"time"
)

// A connection is polled while it brings leastPolledCalls in each paceWindow, and those that are served stay open for
// slowPolls polls on average. So callers who wait for their answers are hardly slowed. A server that gets crowdedCalls
// a second is short of CPU sooner than of time, and there quickPolls are enough.
const (
	paceWindow            = 20 * time.Millisecond
	leastPolledCalls      = 16
	quickPolls, slowPolls = 4, 24
	crowdedCalls          = 60_000
)

// A pace tells whether a connection is worth polling. It is the reader's alone.
type pace struct {
	since, readAt time.Time
	firstID       uint32        // the last stream before the window
	screened      int64         // of its calls
	openFor       time.Duration // summed over the others
	heavy         bool
}

// observe comes before the frames of a read are handled.
func (p *pace) observe(now time.Time, lastID uint32, openCalls int, by *poller) {
	p.openFor += time.Duration(openCalls) * min(now.Sub(p.readAt), paceWindow)
	p.readAt = now
	window := now.Sub(p.since)
	if window < paceWindow {
		return
	}
	calls, polls := int64(lastID-p.firstID)/2, int64(slowPolls)
	many := calls/int64(window/paceWindow) >= leastPolledCalls
	if many && by.crowding.count(now, calls) {
		polls = quickPolls
	}
	*p = pace{since: now, readAt: now, firstID: lastID, heavy: many && int64(p.openFor/by.every) >= (calls-p.screened)*polls}
}

// crowding measures the calls of all of a server's busy connections.
type crowding struct {
	since, calls atomic.Int64
	crowded      atomic.Bool
}

// count reports whether they have lately brought crowdedCalls a second.
func (c *crowding) count(now time.Time, calls int64) bool {
	c.calls.Add(calls)
	since := c.since.Load()
	if span := now.Sub(time.Unix(0, since)).Abs(); span >= 5*paceWindow && c.since.CompareAndSwap(since, now.UnixNano()) {
		c.crowded.Store(float64(c.calls.Swap(0)) >= crowdedCalls*span.Seconds())
	}
	return c.crowded.Load()
}
