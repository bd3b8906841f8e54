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

	// A bulk shard that can nearly keep up aims for this many times as much, since a smaller window may cost
	// the throughput that it lacks. The aim falls as refusals rise, and is plain once they match what is stored.
	mostPatience = 3
	refusalSpan  = time.Second

	// Two rounds at this many times the target show that capacity has collapsed, and cannot wait for four more.
	collapseFactor = 4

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
	level Level

	size     float64
	target   time.Duration
	idle     time.Duration   // the latency with next to nothing outstanding
	quickest time.Duration   // of any entry
	usual    time.Duration   // the mean latency of about usualRounds
	recent   []time.Duration // the last standingRounds

	stored, refused float64 // cost, fading over refusalSpan

	rounds     int // ended since the last probe of the idle latency
	roundStart time.Duration
	cost       float64 // applied in this round
	costTime   float64 // the sum of cost × latency over this round
}

// NewWindow returns the window of a new leader, whose shard is Critical, Normal or Bulk.
func NewWindow(level Level) *Window {
	w := &Window{level: level, size: firstWindow, target: normalLatency, quickest: math.MaxInt64}
	if level == Critical {
		w.target = criticalLatency
	}
	return w
}

// Refused records the cost of writes that a router has shed.
func (w *Window) Refused(cost int) { w.refused += float64(cost) }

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
		kept := math.Exp(-float64(elapsed) / float64(refusalSpan))
		w.stored, w.refused = kept*w.stored+w.cost, kept*w.refused
		w.endRound(mean, w.costTime/float64(elapsed))
		w.roundStart, w.cost, w.costTime = now, 0, 0
	}
}

// endRound takes a round's mean latency and mean outstanding cost.
func (w *Window) endRound(latency time.Duration, outstanding float64) {
	probed := w.probing()
	w.rounds++
	if probed {
		if w.rounds %= probeEvery + probeLength; w.rounds == 0 {
			w.endProbe(latency, outstanding)
		}
		return
	}
	w.recent = append(w.recent[max(0, len(w.recent)+1-standingRounds):], latency)
	w.estimateIdle(outstanding)

	// Under steady load nothing would show that a slow disk has become fast, so
	// a window that rests on the idle latency closes briefly to measure it again.
	if w.idleTarget() <= w.busyTarget() || outstanding < w.size/2 {
		w.rounds = min(w.rounds, probeEvery-1)
	}
	w.usual += (min(latency, longestRound*max(w.usual, w.target)) - w.usual) / usualRounds
	w.resize(float64(latency), outstanding)
}

// endProbe lets one round count for a part, since it is a poor sample, unless the disk has become far quicker.
func (w *Window) endProbe(latency time.Duration, outstanding float64) {
	if 10*latency < w.idle && w.usual < 2*w.standing() {
		w.idle = latency
	} else if latency < w.idle || outstanding <= 2*minWindow {
		w.idle += (min(latency, 3*w.idle) - w.idle) / 3
	}
}

func (w *Window) estimateIdle(outstanding float64) {
	standing := w.standing()
	switch {
	case w.size == minWindow || outstanding <= minWindow && w.noisy():
		w.idle = standing * 3 / 2 // the best of a few rounds is better than the mean
	case outstanding <= minWindow: // but perhaps the other rounds were loaded
		w.idle = min(standing*3/2, 2*max(w.idle, w.quickest))
	}
	w.idle = min(w.idle, slices.Max(w.recent))
	// Rounds that are slow, and so unlike each other, do not come of so small a window.
	if mean := w.mean(); w.level != Critical && w.noisy() && w.size < firstWindow/2 && mean > max(noisyFactor*w.target, stallFactor*standing) {
		w.idle = max(w.idle, min(w.usual, mean))
	}
}

func (w *Window) resize(latency, outstanding float64) {
	idleTarget, standing := w.idleTarget(), float64(w.standing())
	target := max(w.busyTarget(), idleTarget)
	switch lately := float64(slices.Min(w.recent[max(0, len(w.recent)-2):])); {
	case lately > collapseFactor*target && min(w.size, outstanding) > firstWindow:
		w.size = max(firstWindow, min(w.size, outstanding)*2*target/lately)
	case standing > target:
		w.size = max(minWindow, min(w.size, max(firstWindow, 4*outstanding))*max(steepestDrop, (1+target/standing)/2))
	case w.size > max(firstWindow, unseenFactor*outstanding):
		w.size *= unusedDrop
	case w.level != Critical && w.size < firstWindow && idleTarget > float64(w.target) && standing < idleTarget/2:
		w.size *= 2 // a slow disk has closed it, and its rounds are too long to open it by small steps
	case latency < target && w.size < w.widest(target):
		w.size = min(maxWindow, w.size*min(steepestRise, (1+target/latency)/2))
	}
}

// widest keeps a lull from opening a patient window to many times what the shard stores in its target time.
func (w *Window) widest(target float64) float64 {
	if w.level != Bulk {
		return maxWindow
	}
	return max(4*firstWindow, collapseFactor*w.stored*target/float64(refusalSpan))
}

// busyTarget is the latency to aim for, unless the disk and network are too slow for it.
func (w *Window) busyTarget() float64 {
	if w.level != Bulk {
		return float64(w.target)
	}
	return float64(w.target) * min(max(w.stored/w.refused, 1), mostPatience)
}

// idleTarget is the least latency at which a busy shard still makes full batches.
func (w *Window) idleTarget() float64 {
	if w.level == Critical {
		return criticalIdleFactor * float64(w.idle)
	}
	return normalIdleFactor * float64(w.idle)
}

// standing is the latency of the best of the last rounds.
func (w *Window) standing() time.Duration { return slices.Min(w.recent) }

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
