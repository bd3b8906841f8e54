package admission

import (
	"sync/atomic"
	"time"
)

// A router that is short of CPU falls behind in reading. The queue is then in the sockets, where a quiet tenant cannot pass it.
// To refuse costs a tenth of what it does to serve, so a flow that asks for far more than it gets is thinned: while any of its requests are
// read late, nearly all that would begin new work are refused. A few still pass, in case the router can never catch up.
const (
	// LateAfter is for how long a connection must have had more to read, for its requests to count as late.
	LateAfter = 10 * time.Millisecond

	// A flow's other requests count as late for this long after a late one. With more, a router idles once it has caught up.
	lateFor = 2 * time.Millisecond

	thinnedFrom = 1.5 // the cost asked, over that served
	thinnedTo   = 64  // one in so many passes
)

// A thinning needs no lock. Its times are time.Durations.
type thinning struct {
	until, lateAt atomic.Int64
	refused       atomic.Uint32 // since one last passed
}

func (h *thinning) note(now time.Duration, t Ticket) {
	if t.Late && int64(now) < h.until.Load() && now-time.Duration(h.lateAt.Load()) > lateFor/4 {
		h.lateAt.Store(int64(now))
	}
}

func (h *thinning) applies(now time.Duration, t Ticket) bool {
	return int64(now) < h.until.Load() && t.Step != Swap && (t.Late || now-time.Duration(h.lateAt.Load()) < lateFor)
}

func (h *thinning) refuses(now time.Duration, t Ticket) bool {
	if h.note(now, t); !h.applies(now, t) {
		return false
	}
	refused := h.refused.Load()
	return refused < thinnedTo-1 || !h.refused.CompareAndSwap(refused, 0)
}

// thin decides that for a greedy flow that makes no gets, and has just offered an item to an overloaded level.
func (l *level[T]) thin(now time.Duration, f *flow[T]) {
	if f.asked < thinnedFrom*f.served {
		return
	}
	f.bar.thinning.until.Store(int64(now + period))
	if lateAt := time.Duration(f.bar.thinning.lateAt.Load()); lateAt > l.heldAt {
		l.heldAt, l.overloadedUntil = lateAt, max(l.overloadedUntil, lateAt+overloadMemory)
	}
}
