package listgate

import (
	"maps"
	"time"
)

const (
	// A small get takes about a millisecond of an apiserver's CPU, so this many a second keep one of its cores busy.
	getsPerAPIServer = 1000
	// A flow may get this far ahead of its rate, so that a burst is not slowed down.
	burstTime = time.Second
)

// paces bound the rate of each flow's gets, over all resources. A bound on those under way is not enough: they are so quick that a few keep all cores busy.
//
// A get past the rate is not delayed itself. It keeps its units for a while after its answer, so that the flow's next gets wait
// their turns in the pool, and reach the apiservers evenly. paces is not safe for concurrent use.
type paces struct {
	paidUntil map[uint64]time.Time // by flow: when its gets so far would have ended, at its rate
	swept     time.Time
}

// charge counts a get that has ended, and returns how much longer it must keep its units.
func (p *paces) charge(now time.Time, read *Read, apiservers int) time.Duration {
	if now.Sub(p.swept) > burstTime {
		p.swept = now
		maps.DeleteFunc(p.paidUntil, func(_ uint64, until time.Time) bool { return until.Before(now) })
	}
	cost := time.Second * time.Duration(read.units) / time.Duration(getUnits*getsPerAPIServer*apiservers)
	ahead := max(p.paidUntil[read.Flow].Sub(now), 0) + cost
	p.paidUntil[read.Flow] = now.Add(ahead)
	return ahead - burstTime
}
