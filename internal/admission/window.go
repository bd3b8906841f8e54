package admission

import "time"

const (
	minWindow   = 32 << 10
	minReserve  = 128 << 10
	firstWindow = 1 << 20
	maxWindow   = 64 << 20

	// The latencies that a window aims for, unless the disk and network are too slow for them.
	criticalLatency = 3 * time.Millisecond
	normalLatency   = 15 * time.Millisecond

	// With group commit a write waits for the sync in progress and then for its
	// own, so a busy shard needs twice its idle latency, and room to grow.
	idleLatencyFactor = 3

	minRound     = 10 * time.Millisecond
	probeEvery   = 100 // rounds
	probeLength  = 3   // rounds: one for routers to hear, one to drain, one to measure
	steepestDrop = 0.8 // for one round, so that a single slow sync costs little
)

// A Window is the total cost that a leader lets its routers have outstanding.
// Whatever exceeds it waits in the routers' fair queues rather than in the
// leader's pipeline, where a quiet tenant could not overtake it.
//
// It is sized so that a write takes a target time from arrival to apply. The
// target is never below a multiple of the shard's idle latency: a smaller window
// would only make smaller batches there, and lose throughput for no gain.
type Window struct {
	size   float64
	target time.Duration
	recent time.Duration // latency, averaged over a few rounds
	idle   time.Duration // the latency with next to nothing outstanding; only such a round can raise it

	rounds     int // ended since the last probe of the idle latency
	roundStart time.Duration
	cost       float64 // applied in this round
	costTime   float64 // the sum of cost × latency over this round
}

// NewWindow returns the window of a new leader.
func NewWindow(critical bool) *Window {
	w := &Window{size: firstWindow, target: normalLatency}
	if critical {
		w.target = criticalLatency
	}
	return w
}

// Observe records an applied entry: the cost of its requests, and how long ago they reached the leader.
func (w *Window) Observe(now time.Duration, cost int, latency time.Duration) {
	if cost == 0 {
		return
	}
	w.cost += float64(cost)
	w.costTime += float64(cost) * float64(latency)
	mean := max(time.Duration(w.costTime/w.cost), time.Microsecond)
	if elapsed := now - w.roundStart; elapsed >= max(minRound, mean) {
		w.endRound(mean, w.costTime/float64(elapsed))
		w.roundStart, w.cost, w.costTime = now, 0, 0
	}
}

// endRound resizes the window, given a round's mean latency and mean outstanding cost.
func (w *Window) endRound(latency time.Duration, outstanding float64) {
	probed := w.probing()
	w.rounds++
	if probed {
		if w.rounds %= probeEvery + probeLength; 3*latency < w.idle {
			w.idle = latency
		}
		return
	}
	w.recent += (latency - w.recent) / 4
	if w.size == minWindow || outstanding <= minWindow {
		w.idle += min((latency-w.idle)/2, w.idle+time.Millisecond)
	}
	w.idle = min(w.idle, w.recent)
	// Under steady load nothing would show that a slow disk has become fast, so
	// a window that rests on the idle latency closes briefly to measure it again.
	if idleLatencyFactor*w.idle <= w.target || outstanding < w.size/2 {
		w.rounds = min(w.rounds, probeEvery-1)
	}
	ratio := float64(max(w.target, idleLatencyFactor*w.idle)) / float64(latency)
	switch {
	case ratio < 1:
		w.size = max(minWindow, w.size*max(steepestDrop, (1+ratio)/2))
	case outstanding >= w.size/4:
		w.size = min(maxWindow, w.size*min(2, (1+ratio)/2))
	}
}

func (w *Window) probing() bool { return w.rounds >= probeEvery }

// Size returns the cost that all routers together may have outstanding. A router
// with nothing outstanding may send one request of any cost.
func (w *Window) Size() int {
	if w.probing() {
		return minWindow
	}
	return int(w.size)
}

// Share returns one router's part of a window, given the backlogged flows that
// it has and that all the routers have. The parts may add up to more than size,
// since a router with no backlog is not using all of its own.
func Share(size, flows, allFlows, routers int) int {
	even := size / max(routers, 1)
	if flows == 0 {
		return even
	}
	return max(even/4, size*flows/max(allFlows, flows))
}

// Reserve returns the cost that a router may have outstanding beyond its share,
// for the items of Queue.PopReserved alone.
func Reserve(share int) int { return max(share/2, minReserve) }
