package threads

import (
	"math"
	"time"
)

const (
	// Threads are given up if the rest would be busy for less than calmShare of the time, and all come back at fullShare.
	calmShare, fullShare = 0.7, 0.85
	// They also come back if more than this share of goroutines waited long for one. That shows
	// a machine which is short of cores, where a thread can have too much to do and still use little CPU.
	mostWaitedShare = 0.1

	// A process that uses less has nothing to save, and keeps its threads for a flood.
	idleCores = 0.03
	// One that uses less than this is looked at only when its other chores wake it.
	dozingCores = 0.006
	// The number of threads cannot change during a collection, so a process whose collections are long keeps them too.
	mostScannedBytes = 32 << 20

	// A process that lacks some of its threads is looked at this often.
	narrowWindow = 25 * time.Millisecond
	// The load must be calm for leastCalm before threads go. Each time that they were needed after all, that doubles.
	leastCalm, mostCalm = 500 * time.Millisecond, 8 * time.Second
)

// A load is what a process did in a window of time.
type load struct {
	window       time.Duration
	cores        float64
	waitedShare  float64
	scannedBytes uint64 // by a collection
}

// A governor chooses the number of threads. It reads no clock.
type governor struct {
	most, threads int
	patience      time.Duration // how long a calm must last

	asked  bool          // widen was called in this window
	calm   time.Duration // so far
	needed int           // the most threads that any window of the calm needed
}

func newGovernor(most int) *governor {
	return &governor{most: most, threads: most, patience: leastCalm}
}

func (g *governor) widen() { g.threads, g.asked = g.most, true }

// observe sets threads, and returns the length of the next window.
func (g *governor) observe(l load) time.Duration {
	pressed := l.cores > fullShare*float64(g.threads) || l.waitedShare > mostWaitedShare
	if pressed && g.threads < g.most {
		g.patience = min(2*g.patience, mostCalm)
	}
	if pressed || g.asked || l.cores < idleCores || l.scannedBytes > mostScannedBytes {
		g.threads, g.asked, g.calm, g.needed = g.most, false, 0, 0
		return leastCalm
	}
	g.calm, g.needed = g.calm+l.window, max(g.needed, int(math.Ceil(l.cores/calmShare)))
	if g.calm >= g.patience {
		if g.threads < g.most {
			g.patience = max(g.patience/2, leastCalm)
		}
		g.threads, g.calm, g.needed = min(g.threads, g.needed), 0, 0
	}
	if g.threads < g.most {
		return narrowWindow
	}
	return leastCalm
}
