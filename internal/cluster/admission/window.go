package admission

import (
	"math"
	"sync/atomic"
	"time"
)

// Credit bounds the writes under way at the leader, but not the gets. On cores that are full, calls pass in waves of thousands, which
// a quiet tenant waits behind at every stage. So once a router reads late, the flooding flows share a window: so many of their calls
// may be in the router, and one that finds it full is refused, unless it is the swap after a get. See journal/a-window-for-a-flood.md.
//
// The window is leastWindow, and what the level serves in windowTime or in windowTrips of its quickest round trips, whichever is longer.
// With group commit, a get and its swap each take up to two such trips. So a shard that only waits for its disks or links is not slowed.
const (
	leastWindow = 512
	windowTime  = 12 * time.Millisecond
	windowTrips = 5
	// That time holds once the cost refused is strictFrom times the most that was lately served. Below that it is longer, up to
	// mostLeniency times, or a small window would itself keep a shard overloaded that could store all. For the same reason an overload
	// has no window until windowAfter, by when the shard has shown what it can serve.
	strictFrom, mostLeniency = 4, 16
	windowAfter              = time.Second
	peakFade                 = 0.97 // in each period
	// The window grows by its own size in each calmDoubles for which the router has read nothing late.
	calmDoubles = 2 * time.Second
)

// A window needs no lock. Its times are time.Durations.
type window struct {
	size, share    atomic.Int64 // in calls: for all its flows, and for each
	fullAt, lateAt atomic.Int64
	_              [64]byte // those are mostly read
	calls          atomic.Int64
	_              [64]byte
}

// windowed is one flow's part in a window.
type windowed struct {
	window       *window
	until, calls atomic.Int64
	sparesSwaps  atomic.Bool
}

// stamp keeps a time to within a millisecond, so that the cores which read it seldom have to fetch it again.
func stamp(at *atomic.Int64, now time.Duration) {
	if now-time.Duration(at.Load()) > time.Millisecond {
		at.Store(int64(now))
	}
}

func (w *windowed) refuses(now time.Duration, step Step) bool {
	return int64(now) < w.until.Load() && (step != Swap || !w.sparesSwaps.Load()) &&
		w.window.calls.Load() >= w.window.size.Load() && w.calls.Load() >= w.window.share.Load()
}

// note takes a request that is refused.
func (w *windowed) note(now time.Duration, t Ticket) {
	if t.Late {
		stamp(&w.window.lateAt, now)
	}
	if w.refuses(now, t.Step) {
		stamp(&w.window.fullAt, now)
	}
}

// binds reports whether the window has lately been full.
func (w *window) binds(now time.Duration) bool {
	fullAt := time.Duration(w.fullAt.Load())
	return fullAt > 0 && now-fullAt < overloadMemory
}

// A Place is that of a call in a window. The zero Place is for a call that needs none.
type Place struct{ flow *windowed }

// Enter counts a get or write as being in the router, until its Place is left. It needs no lock.
func (q *Queue[T]) Enter(t Ticket) (p Place) {
	if b := q.levels[t.Level].bars.of(t.Flow); b != nil && b.windowed.until.Load() > 0 {
		p.flow = &b.windowed
		p.add(1)
	}
	return p
}

// Leave may be called more than once. It needs no lock.
func (p *Place) Leave() {
	if p.flow != nil {
		p.add(-1)
		p.flow = nil
	}
}

func (p *Place) add(calls int64) {
	p.flow.calls.Add(calls)
	p.flow.window.calls.Add(calls)
}

// Window returns the size of the smallest window that has lately been full, or else math.MaxInt. It needs no lock.
func (q *Queue[T]) Window(now time.Duration) int {
	size := math.MaxInt
	for i := range q.levels {
		if w := &q.levels[i].window; levelPolicies[i].impatient && w.binds(now) {
			size = min(size, int(w.size.Load()))
		}
	}
	return size
}

// holdToWindow is for a greedy flow that has just offered an item to an overloaded level. It reports whether there is a window.
func (l *level[T]) holdToWindow(now time.Duration, f *flow[T], quickestTrip time.Duration) bool {
	lateAt := time.Duration(l.window.lateAt.Load())
	if lateAt == 0 || now-l.calmAt < windowAfter {
		return false
	}
	l.windowWeight, f.windowWeight = l.windowWeight+1-f.windowWeight, 1
	if now-l.sizedAt >= time.Millisecond {
		leniency := min(max(strictFrom*max(l.peakServed, l.served)/max(l.asked-l.served, 1), 1), mostLeniency)
		allowed := leniency * float64(max(windowTime, windowTrips*quickestTrip))
		size := leastWindow/math.Sqrt(float64(l.parts)) + l.servedItems*allowed/float64(l.memory(now))
		size *= 1 + float64(max(now-lateAt, 0))/float64(calmDoubles)
		l.sizedAt = now
		l.window.size.Store(int64(size))
		l.window.share.Store(int64(size / l.windowWeight))
	}
	w := &f.bar.windowed
	if gets := f.bar.pace.makesGets(now); gets != w.sparesSwaps.Load() {
		w.sparesSwaps.Store(gets)
	}
	stamp(&w.until, now+overloadMemory)
	return true
}

// quickest is the shortest round trip of the last one or two periods that had any.
type quickest struct{ since, latest, before time.Duration }

// Answered takes how long the shard took over an item.
func (q *Queue[T]) Answered(now, trip time.Duration) {
	if k := &q.quickest; now-k.since >= period {
		*k = quickest{now, trip, k.latest}
	} else {
		k.latest = min(k.latest, trip)
	}
}

func (k quickest) trip() time.Duration { return min(k.latest, k.before) }
