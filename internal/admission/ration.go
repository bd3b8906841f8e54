package admission

import (
	"sync"
	"time"
)

const (
	// RationedWork is the least cost for which a write must wait its turn.
	RationedWork = 64 << 10

	rationPerSecond = 16 << 20 // of cost, which takes a few hundredths of that second
	rationBurst     = time.Second
)

// A Ration spaces out the costly writes of a critical shard. A fair queue would let them have all the time
// that renewals leave, and each renewal would then wait for one. It is safe for concurrent use.
type Ration struct {
	routers int

	mu        sync.Mutex
	busyUntil time.Time
}

// NewRation returns the equal part of one of several routers.
func NewRation(routers int) *Ration { return &Ration{routers: routers} }

// Turn returns how long a write must wait. If that is too long, it gets no turn, and the wait is a hint to retry.
func (r *Ration) Turn(now time.Time, cost int, longest time.Duration) (wait time.Duration, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if earliest := now.Add(-rationBurst); r.busyUntil.Before(earliest) {
		r.busyUntil = earliest
	}
	if wait = max(r.busyUntil.Sub(now), 0); wait > max(min(longest, maxWait), 0) {
		return jitter(time.Second), false
	}
	r.busyUntil = r.busyUntil.Add(time.Duration(float64(cost*r.routers) / rationPerSecond * float64(time.Second)))
	return wait, true
}
