package listgate

import "time"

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
	// earlier was paidUntil until the last sweep. It is dropped whole once all its times have passed, so that no step walks all flows.
	earlier           map[uint64]time.Time
	latest, nextSweep time.Time
}

// charge counts a get that has ended, and returns how much longer it must keep its units.
func (p *paces) charge(now time.Time, read *Read, apiservers int) time.Duration {
	if now.After(p.nextSweep) {
		p.earlier, p.paidUntil = p.paidUntil, map[uint64]time.Time{}
		p.nextSweep = now.Add(max(p.latest.Sub(now), burstTime))
	}
	cost := time.Second * time.Duration(read.units) / time.Duration(getUnits*getsPerAPIServer*apiservers)
	ahead := max(p.paidUntil[read.Flow].Sub(now), p.earlier[read.Flow].Sub(now), 0) + cost
	p.paidUntil[read.Flow] = now.Add(ahead)
	if ahead > p.latest.Sub(now) {
		p.latest = now.Add(ahead)
	}
	return ahead - burstTime
}
