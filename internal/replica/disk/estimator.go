package disk

import (
	"cmp"
	"sync/atomic"
	"time"
)

// An estimator finds how many bytes a second a disk can take. It reads no clock. It lives in
// shared memory, and one process at a time steps it, once in each window.
//
// A window is full, meaning that the disk was saturated, when critical syncs were late for most of it.
// What the disk delivers over fullWindows in a row is taken as its capacity. Neither noise nor a
// single stall can cause that, since a stall of any length ends in one window.
//
// The rate then drops below the capacity, and climbs back and past it. Each time that the climb
// saturates the disk again, the next climb is slower. So a passing fault is soon forgotten, and a
// lasting limit is probed about once a minute. The climb stays quick while critical shards commit
// without this disk, since probing then delays nobody.
type estimator struct {
	capacity atomic.Int64 // bytes a second; 0 unless the disk has lately been full
	limit    atomic.Int64 // bytes a second; 0 for restingRate

	climb, climbed atomic.Int64 // how long the way back to the capacity takes, and how much of that is over

	// The present run of full windows. Its rate leaves out the first, which may hold a burst.
	run, runBytes, runFor atomic.Int64
}

const (
	topRate   = 2 << 30
	leastRate = 2 << 20
	// A rate that writers do not use sinks to restingRate, by sinking in each window. So a burst meets an unknown limit from near by.
	restingRate, sinking = 48 << 20, 0.97

	fullShare   = 0.6 // of a window
	metShare    = 0.2 // of one in which the disk was offered more than its known capacity, and delivered about that
	fullWindows = 3
	backOff     = 0.85

	quickestClimb = 500 * time.Millisecond
	slowestClimb  = 48 * time.Second
	climbGrowth   = 5
	// Once back at the capacity, the rate is multiplied by leap in each window, up to headroom times what writers use.
	leap, headroom = 1.5, 3
	forgetAfter    = 3 * time.Second // the capacity is forgotten this long after the climb has reached it
	// Time in which writers use under half the rate says little about the disk, so the climb counts only one part in slackParts of it.
	slackParts = 16
)

// A window is what happened on a disk in a tenth of a second or more.
type window struct {
	bytes  int64
	length time.Duration
	late   time.Duration // in which some critical sync was late
	spared bool          // late syncs ended, and no commit had waited for any
}

func scale(n int64, by float64) int64 { return int64(float64(n) * by) }

func perSecond(bytes int64, in time.Duration) int64 {
	return scale(bytes, 1/max(in, time.Microsecond).Seconds())
}

func (e *estimator) rate() int64 { return max(cmp.Or(e.limit.Load(), restingRate), leastRate) }

// step adjusts the rate after a window. It reports whether syncs were late for a reason that a lower rate would not cure.
func (e *estimator) step(w window) (blameless bool) {
	capacity, rate, share := e.capacity.Load(), e.rate(), fullShare
	expected := capacity > 0 && rate > capacity
	if used := perSecond(w.bytes, w.length); expected && used > scale(capacity, backOff) && scale(used, backOff) < capacity {
		share = metShare
	}
	if w.late < time.Duration(scale(int64(w.length), share)) {
		e.run.Store(0)
		e.rise(w)
		return false
	}
	if e.run.Add(1) == 1 {
		e.runBytes.Store(0)
		e.runFor.Store(0)
		return false
	}
	delivered := perSecond(e.runBytes.Add(w.bytes), time.Duration(e.runFor.Add(int64(w.length))))
	if e.run.Load() < fullWindows && !expected {
		return false
	}
	if e.run.Store(0); delivered < leastRate || delivered > scale(rate, 0.95) {
		// Next to nothing was written, or all that the rate allows: holding back has not helped.
		e.climb.Store(0)
		e.capacity.Store(0)
		e.limit.Store(min(2*rate, topRate))
		return true
	}
	e.fall(delivered, w.spared)
	return false
}

func (e *estimator) fall(capacity int64, spared bool) {
	climb := int64(quickestClimb)
	if known := e.capacity.Swap(capacity); capacity > known/2 && capacity < 2*known && !spared {
		climb = min(climbGrowth*e.climb.Load(), int64(slowestClimb))
	}
	e.climb.Store(climb)
	e.climbed.Store(0)
	e.limit.Store(scale(capacity, backOff))
}

func (e *estimator) rise(w window) {
	rate, used, climb, spent := e.rate(), perSecond(w.bytes, w.length), e.climb.Load(), int64(w.length)
	if e.climbed.Load() < climb && climb > int64(quickestClimb) && used < rate/2 {
		spent /= slackParts
	}
	climbed := e.climbed.Add(spent)
	switch {
	case climbed < climb:
		e.limit.Store(scale(e.capacity.Load(), backOff+(1-backOff)*float64(climbed)/float64(climb)))
	case rate < headroom*used:
		e.limit.Store(min(scale(rate, leap), topRate))
	case rate > max(restingRate, scale(used, headroom*leap)):
		e.limit.Store(max(scale(rate, sinking), restingRate))
	}
	if climbed > climb+int64(forgetAfter) {
		e.capacity.Store(0)
	}
}
