package gate

import (
	"slices"
	"time"
)

const (
	// Before a slow or uneven store, an allowance grows up to this.
	mostAllowance = 25 * time.Millisecond

	// An apiserver's collection halves its speed from one moment to the next, so rounds are as short as their times allow.
	shortestRound = 20 * time.Millisecond
	shortestRest  = 100 * time.Millisecond
	restEvery     = 4 * time.Second

	mostSeats = 4096
	// In a round, the seats fall or grow by about this part at most.
	mostFall, mostGrowth = 0.5, 0.25

	// A gauge is read once it has this many times. Those that take longer than slowestReading to come are too few to steer by.
	leastTimes     = 10
	slowestReading = 5 * time.Second
)

// A limit finds how many seats the apiservers can bear. It takes the time as an input. journal/gateway-seats.md has what else was tried.
//
// It watches two delays: that of Leases, which is the promise, and that of the gate's own requests, which
// also works with no Leases. Seats fall by a part while either exceeds its allowance, and otherwise grow by a part while all are in use and requests finish.
// Near the allowance they also gain one in each round, so gateways that share an apiserver tend toward equal shares.
//
// A delay counts from the time that requests take while the gate is calm, with no more than its least seats in use. So a
// store that is slow by itself costs no seats. To keep that time current in a flood, the gate rests for a moment in every restEvery. All
// gateways rest at the same time of day, so that none takes another's queue for normal. Each that does not can add one allowance.
type limit struct {
	seats       float64
	least       int
	leases, own gauge

	onlyFloods bool // as in the Policy
	lifted     bool // there is no flood, so such a gate does not even rest

	began time.Duration // the current round
	used  int           // the most seats that it has had in use
}

func newLimit(p Policy) limit {
	l := limit{
		seats: 2 * float64(p.LeastSeats), least: p.LeastSeats,
		leases: gauge{quantile: 0.9, allowance: p.LeaseAllowance},
		own:    gauge{quantile: 0.5, allowance: p.Allowance, allowedPart: p.AllowedPart},
	}
	if p.OnlyFloods {
		l.seats, l.leases.quantile, l.onlyFloods, l.lifted = mostSeats, 0.5, true, true
	}
	return l
}

// lastRest returns when the latest rest began, with now's reading of the monotonic clock.
func lastRest(now time.Time) time.Time { return now.Add(-now.Sub(now.Truncate(restEvery))) }

// open returns how many seats may be in use.
func (l *limit) open(now time.Duration) int {
	if !l.lifted && now%restEvery < min(shortestRest+l.own.base, restEvery/4) {
		return l.least
	}
	return int(l.seats)
}

// adjust ends the round, if that is due.
func (l *limit) adjust(now time.Duration) {
	if l.onlyFloods {
		l.adjustToFloods(now)
		return
	}
	if now-l.began < max(shortestRound, l.own.base) || !l.leases.ready() && !l.own.ready() {
		return
	}
	wanted := l.own.ready() && l.used >= int(l.seats)
	strain := max(l.leases.read(now), l.own.read(now))
	if strain > 1 && l.used > l.least {
		l.seats = min(l.seats*(1-min((strain-1)/4, mostFall)), 2*float64(l.used))
	}
	if ease := max(1-strain, 0); wanted && max(l.leases.strain, l.own.strain) < 1.5 {
		l.seats += 1 + ease*ease*mostGrowth*l.seats
	}
	l.beginRound(now)
}

func (l *limit) beginRound(now time.Duration) {
	l.seats = min(max(l.seats, float64(l.least)), mostSeats)
	l.began, l.used = now, 0
}

// A gauge tells how much longer requests take than they do while the gate is calm, which is its base.
type gauge struct {
	quantile    float64
	allowance   time.Duration
	allowedPart float64 // of the base, if that is more

	times, calmTimes []time.Duration // that have not been read
	base, unevenness time.Duration   // the mean of the calm readings, and of their distances from it
	readAt           time.Duration
	strain           float64 // at the last reading
}

func (g *gauge) add(d time.Duration, calm bool) {
	if g.times = append(g.times, d); calm {
		g.calmTimes = append(g.calmTimes, d)
	}
}

func (g *gauge) ready() bool { return len(g.times) >= leastTimes }

// typical empties a list of times.
func (g *gauge) typical(times *[]time.Duration) time.Duration {
	all := *times
	*times = all[:0]
	slices.Sort(all)
	return all[int(g.quantile*float64(len(all)-1))]
}

// read returns the delay as a part of the allowance. Between readings the last one can hold growth back, but makes nothing fall again.
func (g *gauge) read(now time.Duration) (strain float64) {
	if len(g.calmTimes) >= leastTimes {
		calm := g.typical(&g.calmTimes)
		if g.base == 0 {
			g.base = calm
		}
		step := min(calm-g.base, g.base) // so that one stall does not move them far
		g.base, g.unevenness = g.base+step/8, g.unevenness+(step.Abs()-g.unevenness)/8
	}
	if !g.ready() {
		if now-g.readAt > slowestReading {
			g.times, g.readAt, g.strain = g.times[:0], now, 0
		}
		return min(g.strain, 1)
	}
	typical := g.typical(&g.times)
	g.base, g.unevenness = min(g.base, 3*typical), min(g.unevenness, typical) // after a long stall
	allowance := max(g.allowance, time.Duration(g.allowedPart*float64(g.base)), min(max(g.base/4, 2*g.unevenness), mostAllowance))
	g.readAt, g.strain = now, max(float64(typical-g.base)/float64(allowance), 0)
	return g.strain
}
