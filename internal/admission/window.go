package admission

import (
	"math"
	"slices"
	"time"
)

const (
	minWindow   = 32 << 10
	firstWindow = 1 << 20
	maxWindow   = 64 << 20
	minReserve  = 128 << 10

	// The latencies that a window aims for, unless the disk and network are too slow for them.
	criticalLatency = 3 * time.Millisecond
	normalLatency   = 15 * time.Millisecond

	// With group commit a write waits for the sync in progress and then for its
	// own, so a busy shard needs twice its idle latency, and room to grow.
	// A critical shard gives up that room, and some throughput, for latency.
	criticalIdleFactor = 2
	normalIdleFactor   = 3

	// Part of a window is always on its way to or from a router, unseen by the
	// leader. So the window may grow to this multiple of what the leader holds.
	unseenFactor = 16

	// Where writes usually take this many times the target, that is noise.
	noisyFactor  = 3
	stallFactor  = 2 // a mean that is this many times the best round comes of stalls
	longestRound = 8 // times the usual, so that one stall makes no noise
	usualRounds  = 32

	minRound       = 10 * time.Millisecond
	standingRounds = 6
	probeEvery     = 100 // rounds
	probeLength    = 3   // rounds: one for routers to hear, one to drain, one to measure
	steepestDrop   = 0.85
	unusedDrop     = 0.98 // so that a flood does not find a window that an old burst opened
	steepestRise   = 1.25
)

// A Window is the total cost that a leader lets its routers have outstanding.
// Whatever exceeds it waits in the routers' fair queues rather than in the
// leader's pipeline, where a quiet tenant could not overtake it.
//
// It is sized so that a write takes a target time from arrival to apply. Two
// rules keep it from closing when that would only make batches smaller and lose
// throughput. Where latency is noisy it goes by the best of the last few rounds, since a queue delays
// them all, and a slow sync or a wait for a core only some. And its target is
// never below a multiple of the latency that the shard has when nearly empty.
type Window struct {
	critical bool

	size     float64
	target   time.Duration
	factor   float64
	idle     time.Duration   // the latency with next to nothing outstanding
	quickest time.Duration   // of any entry
	usual    time.Duration   // the mean latency of about usualRounds
	recent   []time.Duration // the last standingRounds

	rounds     int // ended since the last probe of the idle latency
	roundStart time.Duration
	cost       float64 // applied in this round
	costTime   float64 // the sum of cost × latency over this round
}

// NewWindow returns the window of a new leader.
func NewWindow(critical bool) *Window {
	w := &Window{critical: critical, size: firstWindow, target: normalLatency, factor: normalIdleFactor, quickest: math.MaxInt64}
	if critical {
		w.target, w.factor = criticalLatency, criticalIdleFactor
	}
	return w
}

// Observe records an applied entry: the cost of its requests, and how long ago they reached the leader.
func (w *Window) Observe(now time.Duration, cost int, latency time.Duration) {
	w.quickest = min(w.quickest, latency)
	if cost == 0 {
		return
	}
	w.cost += float64(cost)
	w.costTime += float64(cost) * float64(latency)
	mean := time.Duration(w.costTime / w.cost)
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
		if w.rounds %= probeEvery + probeLength; w.rounds == 0 {
			// One round is a poor sample, so it counts for a part, unless the disk has become far quicker.
			if 10*latency < w.idle && w.usual < 2*slices.Min(w.recent) {
				w.idle = latency
			} else if latency < w.idle || outstanding <= 2*minWindow {
				w.idle += (min(latency, 3*w.idle) - w.idle) / 3
			}
		}
		return
	}
	w.recent = append(w.recent[max(0, len(w.recent)+1-standingRounds):], latency)
	standing := slices.Min(w.recent)
	switch {
	case w.size == minWindow || outstanding <= minWindow && w.noisy():
		w.idle = standing * 3 / 2 // the best of a few rounds is better than the mean
	case outstanding <= minWindow: // but perhaps the other rounds were loaded
		w.idle = min(standing*3/2, 2*max(w.idle, w.quickest))
	}
	w.idle = min(w.idle, slices.Max(w.recent))
	// Rounds that are slow, and so unlike each other, do not come of so small a window.
	if mean := w.mean(); !w.critical && w.noisy() && w.size < firstWindow/2 && mean > max(noisyFactor*w.target, stallFactor*standing) {
		w.idle = max(w.idle, min(w.usual, mean))
	}

	idleTarget := w.factor * float64(w.idle)

	// Under steady load nothing would show that a slow disk has become fast, so
	// a window that rests on the idle latency closes briefly to measure it again.
	if idleTarget <= float64(w.target) || outstanding < w.size/2 {
		w.rounds = min(w.rounds, probeEvery-1)
	}

	w.usual += (min(latency, longestRound*max(w.usual, w.target)) - w.usual) / usualRounds
	target := max(float64(w.target), idleTarget)
	switch {
	case float64(standing) > target:
		w.size = max(minWindow, w.size*max(steepestDrop, (1+target/float64(standing))/2))
	case w.size > max(firstWindow, unseenFactor*outstanding):
		w.size *= unusedDrop
	case !w.critical && w.size < firstWindow && idleTarget > float64(w.target) && float64(standing) < idleTarget/2:
		w.size *= 2 // a slow disk has closed it, and its rounds are too long to open it by small steps
	case float64(latency) < target:
		w.size = min(maxWindow, w.size*min(steepestRise, (1+target/float64(latency))/2))
	}
}

// mean is the latency of the last rounds.
func (w *Window) mean() time.Duration {
	var sum time.Duration
	for _, latency := range w.recent {
		sum += latency
	}
	return sum / time.Duration(len(w.recent))
}

func (w *Window) noisy() bool { return w.usual >= noisyFactor*w.target }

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
