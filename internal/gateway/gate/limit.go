package gate

import (
	"slices"
	"time"
)

const (
	// leaseAllowance is how much a gate's requests may add to the time in which nine in ten Leases are written.
	leaseAllowance = 10 * time.Millisecond

	round = 100 * time.Millisecond
	// A gauge is read once it has this many times. Those that take longer than slowestReading to come are too few to steer by.
	leastTimes     = 10
	slowestReading = 5 * time.Second

	mostSeats = 4096
	// In a round, the seats fall or grow by at most this part.
	mostFall, mostGrowth = 0.25, 0.25

	// A gauge forgets its shortest time after one or two of these.
	shortestMemory = 30 * time.Second
	// With each reading, a base moves by these parts: toward a calm reading, or else toward the shortest time.
	baseGain, baseDecay = 0.25, 0.01
)

// A limit finds how many seats the apiservers can bear. It takes the time as an input.
//
// It watches two delays: that of Leases, which is the promise, and that of the gate's own requests, which
// also works with no Leases. Seats fall while either exceeds its allowance, and otherwise grow while all are in use and requests finish.
// Growth has a fixed part, so gateways that share an apiserver tend toward equal shares.
type limit struct {
	seats, least float64
	leases, own  gauge

	began time.Duration // the current round
	used  int           // the most seats that it has had in use
}

func newLimit(p Policy) limit {
	return limit{
		seats: 2 * float64(p.LeastSeats), least: float64(p.LeastSeats),
		leases: gauge{quantile: 0.9, allowance: leaseAllowance},
		own:    gauge{quantile: 0.5, allowance: p.Allowance},
	}
}

// adjust ends the round, if that is due.
func (l *limit) adjust(now time.Duration) {
	if now-l.began < round || !l.leases.ready() && !l.own.ready() {
		return
	}
	calm, moving := l.used <= int(l.least), l.own.ready()
	switch strain := max(l.leases.read(now, calm), l.own.read(now, calm)); {
	case strain > 1 && 2*l.used >= int(l.seats):
		l.seats *= 1 - min((strain-1)/4, mostFall)
	case strain > 1 && !calm:
		l.seats = 2 * float64(l.used)
	case strain < 1 && moving && l.used >= int(l.seats):
		l.seats += (1 - strain) * (2 + (1-strain)*mostGrowth*l.seats)
	}
	l.seats = min(max(l.seats, l.least), mostSeats)
	l.began, l.used = now, 0
}

// A gauge tells how much longer requests take than they would if the gate were shut, which is its base.
//
// The base is learned while the gate is calm: a store that is slow by itself drives the seats down to the least, shows that this
// was no help, and so gets them back. At other times the base only falls, so that a standing queue never comes to look normal.
type gauge struct {
	quantile  float64
	allowance time.Duration

	times  []time.Duration // since the last reading
	readAt time.Duration
	strain float64 // at the last reading

	base       time.Duration
	shortest   [2]time.Duration // since shortestAt, and before
	shortestAt time.Duration
}

func (g *gauge) add(d time.Duration) { g.times = append(g.times, d) }
func (g *gauge) ready() bool         { return len(g.times) >= leastTimes }

// read returns the delay as a part of the allowance. Between readings the last one can hold growth back, but makes nothing fall again.
func (g *gauge) read(now time.Duration, calm bool) (strain float64) {
	if !g.ready() {
		if now-g.readAt > slowestReading {
			g.times, g.readAt, g.strain = g.times[:0], now, 0
		}
		return min(g.strain, 1)
	}
	slices.Sort(g.times)
	shortest, typical := g.times[0], g.times[int(g.quantile*float64(len(g.times)-1))]
	g.times, g.readAt = g.times[:0], now

	if g.base == 0 {
		g.base, g.shortest = shortest, [2]time.Duration{shortest, shortest}
	}
	if now-g.shortestAt > shortestMemory {
		g.shortest, g.shortestAt = [2]time.Duration{shortest, g.shortest[0]}, now
	}
	g.shortest[0] = min(g.shortest[0], shortest)
	if calm {
		g.base += time.Duration(baseGain * float64(typical-g.base))
	} else {
		g.base = min(typical, g.base+time.Duration(baseDecay*float64(min(g.shortest[0], g.shortest[1])-g.base)))
	}
	g.strain = max(float64(typical-g.base)/float64(max(g.allowance, g.base/2)), 0)
	return g.strain
}
