package disk

import (
	"sync/atomic"
	"time"
)

// A governor limits the rate of bulk bytes on a disk that has been shown to be full.
// It lies in shared memory, and one process at a time steps it, once in each window.
//
// Critical syncs are also late for reasons that no pace can cure: busy
// processors, or a neighbour on the same storage. A full disk differs in that its
// lateness keeps coming, goes when bulk slows down, and is back when bulk is let
// go. So a run of late windows only starts a trial, under a second at a much lower
// rate. If the lateness stays, it is background, and only more than that counts. If
// it goes, and then returns at the same rate, that is a strike: bulk is held a
// little below that rate, for much longer with each strike.
type governor struct {
	achieved   atomic.Int64 // bytes a second, over the last few windows
	background atomic.Int64 // nanoseconds of lateness that a trial did not cure, fading

	limit     atomic.Int64 // bytes a second, or 0
	trialLeft atomic.Int64 // windows
	holdLeft  atomic.Int64 // windows in which the limit binds, times slackWindows

	ceiling atomic.Int64 // the rate at which the disk seemed full, or 0
	strikes atomic.Int64
	cleared atomic.Int64 // windows at the ceiling or over, since it was last suspected

	// The present run of late windows. Its rate leaves out the first, which may hold a burst.
	late, onTime     atomic.Int64 // windows: late ones in all, and others since the last
	runBytes, runFor atomic.Int64
}

const (
	minRate = 32 << 20 // bulk work goes on however the critical syncs fare

	// A run has so many late windows, or one fewer if the disk is suspected already, and no longer gap.
	runWindows = 3
	longestGap = 2

	trialWindows      = 8
	trialShare        = 0.6
	backgroundWindows = 1500

	holdShare    = 0.85
	holdGrowth   = 8 // the first hold is this many trials long, and so on
	mostStrikes  = 2
	slackWindows = 16 // that count as one of a hold, so that it lasts from one snapshot to the next

	// A ceiling that the disk has borne for so long is forgotten.
	clearingWindows = 20
)

// A window is what happened on a disk in a tenth of a second or more.
type window struct {
	bytes    int64
	length   time.Duration
	lateness time.Duration // of the worst critical sync
}

func scale(n int64, by float64) int64 { return int64(float64(n) * by) }

func perSecond(bytes int64, in time.Duration) int64 {
	return scale(bytes, 1/max(in, time.Microsecond).Seconds())
}

// blend moves an average by one part in n toward a sample, and returns it.
func blend(average *atomic.Int64, sample, n int64) int64 {
	return average.Add((sample - average.Load()) / n)
}

// wary reports whether the disk is suspected of being full, or has been found so.
func (g *governor) wary() bool { return g.ceiling.Load() > 0 }

func (g *governor) step(w window) {
	rate := perSecond(w.bytes, w.length)
	blend(&g.achieved, rate, 3)
	late := int64(w.lateness) > blend(&g.background, 0, backgroundWindows)
	if g.trialLeft.Load() > 0 {
		g.continueTrial(w, late)
	} else if suspect := g.followRun(w, late); suspect > minRate {
		g.suspect(suspect)
	} else {
		g.relax(rate)
	}
}

// followRun returns the rate during a run of late windows that this one completes, or 0.
func (g *governor) followRun(w window, late bool) int64 {
	if g.late.Load() == 0 {
		g.runBytes.Store(0)
		g.runFor.Store(0)
	} else {
		g.runBytes.Add(w.bytes)
		g.runFor.Add(int64(w.length))
	}
	if !late {
		if g.onTime.Add(1) > longestGap {
			g.late.Store(0)
		}
		return 0
	}
	g.onTime.Store(0)
	needed := int64(runWindows)
	if g.wary() && g.limit.Load() == 0 {
		needed--
	}
	if g.late.Add(1) < needed {
		return 0
	}
	g.late.Store(0)
	return perSecond(g.runBytes.Load(), time.Duration(g.runFor.Load()))
}

func (g *governor) suspect(rate int64) {
	ceiling := g.ceiling.Load()
	g.cleared.Store(0)
	if g.limit.Load() > 0 || rate < ceiling/2 || rate > 2*ceiling {
		g.ceiling.Store(rate)
		g.strikes.Store(0)
		g.limit.Store(max(scale(rate, trialShare), minRate))
		g.trialLeft.Store(trialWindows)
		return
	}
	strikes, hold := min(g.strikes.Load()+1, mostStrikes), int64(trialWindows*slackWindows)
	for range strikes {
		hold *= holdGrowth
	}
	g.strikes.Store(strikes)
	g.limit.Store(max(scale(blend(&g.ceiling, rate, 2), holdShare), minRate))
	g.holdLeft.Store(hold)
}

func (g *governor) continueTrial(w window, late bool) {
	switch left := g.trialLeft.Add(-1); {
	case late && left < trialWindows-2: // the first windows still have the backlog
		g.background.Store(min(2*int64(w.lateness), int64(paceWindow/4)))
		g.trialLeft.Store(0)
		g.ceiling.Store(0)
		g.limit.Store(0)
	case left == 0:
		g.limit.Store(0)
	}
}

// relax lets a hold run out, and then the ceiling be disproved.
func (g *governor) relax(rate int64) {
	if limit := g.limit.Load(); limit > 0 {
		spent := int64(1)
		if rate > scale(limit, holdShare) {
			spent = slackWindows
		}
		if g.holdLeft.Add(-spent) <= 0 {
			g.limit.Store(0)
		}
	} else if rate > scale(g.ceiling.Load(), holdShare) && g.cleared.Add(1) >= clearingWindows {
		g.ceiling.Store(0)
	}
}
