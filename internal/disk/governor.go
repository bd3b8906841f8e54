package disk

import (
	"cmp"
	"sync/atomic"
	"time"
)

// A governor finds the rate of bulk bytes that a disk bears.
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

	limit     atomic.Int64 // bytes a second; 0 at first
	former    atomic.Int64 // the limit before the trial
	trialLeft atomic.Int64 // windows
	holdLeft  atomic.Int64 // windows in which the limit binds, times slackWindows

	ceiling atomic.Int64 // the rate at which the disk seemed full, or 0
	strikes atomic.Int64
	cleared atomic.Int64 // windows that count toward clearingWindows

	// The present run of late windows. Its rate leaves out the first, which may hold a burst.
	late, onTime     atomic.Int64 // parts of late windows in all, and other windows since the last
	runBytes, runFor atomic.Int64
}

const (
	startRate = 96 << 20
	minRate   = 32 << 20 // bulk work goes on however the critical syncs fare

	// The limit rises in each window with no lateness, so that a full disk's first stalls are
	// short, until it is headroom times what writers use. It rises slowly from a suspected ceiling.
	leap, rise = 1.5, 1.2
	headroom   = 3

	// A run has so many late windows, or one fewer if the disk is suspected already, and no longer gap.
	// One that is late by less than slightLateness counts for one part in slightParts.
	runWindows     = 3
	longestGap     = 2
	slightLateness = 8 * time.Millisecond
	slightParts    = 3

	trialWindows      = 8
	trialShare        = 0.6
	backgroundWindows = 1500

	holdShare    = 0.85
	holdGrowth   = 8 // the first hold is this many trials long, and so on
	mostStrikes  = 2
	slackWindows = 16 // that count as one of a hold, so that it lasts from one snapshot to the next

	// A ceiling that the disk has borne for so long is forgotten, and so is one that has earned no strike by then.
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

func (g *governor) rate() int64 { return max(cmp.Or(g.limit.Load(), startRate), minRate) }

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
	} else if g.late.Load() == 0 {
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
	needed, parts := int64(runWindows), int64(slightParts)
	if g.wary() && g.holdLeft.Load() <= 0 {
		needed--
	}
	if w.lateness < slightLateness {
		parts = 1
	}
	if g.late.Add(parts) < needed*slightParts {
		return 0
	}
	g.late.Store(0)
	return perSecond(g.runBytes.Load(), time.Duration(g.runFor.Load()))
}

func (g *governor) suspect(rate int64) {
	ceiling := g.ceiling.Load()
	g.cleared.Store(0)
	if g.holdLeft.Swap(0) > 0 || rate < ceiling/2 || rate > 2*ceiling {
		g.ceiling.Store(rate)
		g.strikes.Store(0)
		g.former.Store(g.rate())
		g.limit.Store(scale(rate, trialShare))
		g.trialLeft.Store(trialWindows)
		return
	}
	strikes, hold := min(g.strikes.Load()+1, mostStrikes), int64(trialWindows*slackWindows)
	for range strikes {
		hold *= holdGrowth
	}
	g.strikes.Store(strikes)
	g.limit.Store(scale(blend(&g.ceiling, rate, 2), holdShare))
	g.holdLeft.Store(hold)
}

func (g *governor) continueTrial(w window, late bool) {
	switch left := g.trialLeft.Add(-1); {
	case late && left < trialWindows-2: // the first windows still have the backlog
		g.background.Store(min(2*int64(w.lateness), int64(paceWindow/4)))
		g.trialLeft.Store(0)
		g.ceiling.Store(0)
		g.limit.Store(g.former.Load())
	case left == 0:
		g.limit.Store(g.ceiling.Load())
	}
}

// relax lets a hold run out, then the limit rise, and then the ceiling be disproved.
func (g *governor) relax(rate int64) {
	limit := g.rate()
	if g.holdLeft.Load() > 0 {
		spent := int64(1)
		if rate > scale(limit, holdShare) {
			spent = slackWindows
		}
		g.holdLeft.Add(-spent)
		return
	}
	if (g.strikes.Load() == 0 || rate > scale(g.ceiling.Load(), holdShare)) && g.cleared.Add(1) >= clearingWindows {
		g.ceiling.Store(0)
	}
	switch {
	case g.wary() && rate > scale(limit, holdShare):
		g.limit.Store(scale(limit, rise))
	case !g.wary() && limit < headroom*rate:
		g.limit.Store(scale(limit, leap))
	}
}
