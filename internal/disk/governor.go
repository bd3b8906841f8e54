package disk

import (
	"sync/atomic"
	"time"
)

// A governor finds the rate of bulk bytes that a disk bears. It lies in shared
// memory, and one process at a time steps it, once in each window.
//
// Critical syncs are also late for reasons that no pace can cure: busy
// processors, or a neighbour on the same storage. So lateness alone only starts
// a trial, a second at a much lower rate. If the lateness goes, the disk was
// full: the rate resumes below that ceiling and creeps up. If it stays, it is
// background: the old rate is back at once, and only more than that counts.
type governor struct {
	rate       atomic.Int64 // bytes a second
	achieved   atomic.Int64 // bytes a second, over the last few windows
	lateness   atomic.Int64 // nanoseconds in a window, over the last twenty or so
	background atomic.Int64 // lateness in the last trial, fading

	trialLeft     atomic.Int64 // windows
	trialLateness atomic.Int64 // summed over the trial so far
	rateBefore    atomic.Int64 // the trial
	suspect       atomic.Int64 // what was achieved before the trial

	ceiling   atomic.Int64 // the last suspect that a trial confirmed, until the creep ends
	confirmed atomic.Int64 // times in a row since; each halves the creep
	creepLeft atomic.Int64 // windows, after which the rate may leap again
}

const (
	startRate = 96 << 20
	minRate   = 32 << 20 // bulk work goes on however the critical syncs fare
	maxRate   = 64 << 30

	// One stall, however long, starts no trial. Two within seconds do, and so do many short ones.
	mostLatenessCounted = 40 * time.Millisecond
	toleratedLateness   = 2 * time.Millisecond
	latenessWindows     = 20

	trialWindows = 8
	trialShare   = 0.6 // of the suspect rate
	resumeShare  = 0.75

	creep         = 0.01 // in a window
	creepWindows  = 100
	mostConfirmed = 4
	leap          = 1.5
)

// A window is what happened on a disk in a tenth of a second or more.
type window struct {
	achieved int64         // bytes a second
	lateness time.Duration // of the worst critical sync
	waited   bool          // the rate held a writer back
}

func scale(n int64, by float64) int64 { return int64(float64(n) * by) }

// blend moves an average by one part in n toward a sample, and returns it.
func blend(average *atomic.Int64, sample, n int64) int64 {
	return average.Add((sample - average.Load()) / n)
}

func (g *governor) currentRate() int64 {
	if rate := g.rate.Load(); rate != 0 {
		return min(max(rate, minRate), maxRate)
	}
	return startRate
}

// wary reports whether the disk is suspected of being full, or has lately been found so.
func (g *governor) wary() bool { return g.trialLeft.Load() > 0 || g.ceiling.Load() > 0 }

func (g *governor) step(w window) {
	late := int64(min(w.lateness, mostLatenessCounted))
	if g.trialLeft.Load() > 0 {
		g.continueTrial(late)
		return
	}
	rate, achieved := g.currentRate(), blend(&g.achieved, w.achieved, 3)
	tolerated := int64(toleratedLateness) + 2*blend(&g.background, 0, 500)
	if blend(&g.lateness, late, latenessWindows) > tolerated && late > 0 && achieved > minRate {
		g.startTrial(min(rate, achieved))
		return
	}
	growth := leap
	if g.creepLeft.Add(-1) >= 0 {
		growth = 1 + creep/float64(int64(1)<<g.confirmed.Load())
	} else {
		g.ceiling.Store(0)
	}
	if w.waited && rate < 3*w.achieved { // no use in a rate far above what writers ask for
		g.rate.Store(scale(rate, growth))
	}
}

func (g *governor) startTrial(suspect int64) {
	if ceiling := g.ceiling.Load(); ceiling > 0 {
		// A disk that allows bursts lets the rate overshoot before it pushes back.
		suspect = min(suspect, scale(ceiling, 1.05))
	}
	g.suspect.Store(suspect)
	g.rateBefore.Store(g.currentRate())
	g.rate.Store(scale(suspect, trialShare))
	g.trialLateness.Store(0)
	g.trialLeft.Store(trialWindows)
}

func (g *governor) continueTrial(late int64) {
	left := g.trialLeft.Add(-1)
	if left < trialWindows-1 { // the first window still has the backlog
		g.trialLateness.Add(late)
	}
	if left > 0 {
		return
	}
	background, suspect := g.trialLateness.Load()/(trialWindows-1), g.suspect.Load()
	g.background.Store(background)
	if before := g.lateness.Swap(background); background > before/2 {
		g.rate.Store(g.rateBefore.Load())
		return
	}
	confirmed := int64(0)
	if former := g.ceiling.Swap(suspect); former > 0 && g.rateBefore.Load() > former {
		confirmed = min(g.confirmed.Load()+1, mostConfirmed)
	}
	g.confirmed.Store(confirmed)
	g.creepLeft.Store(creepWindows << confirmed)
	g.rate.Store(scale(suspect, resumeShare))
}
