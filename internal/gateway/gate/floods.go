package gate

import "time"

// floodRound is long enough that a stall of the store delays less than half of a round's Leases, or ends within one round.
const floodRound = 500 * time.Millisecond

// adjustToFloods is adjust for a gate that is open until most Leases are delayed, round after round. See journal/bugs/uneven-leases-hold-up-other-requests.md.
func (l *limit) adjustToFloods(now time.Duration) {
	if now-l.began < floodRound || !l.leases.ready() && now-l.began < slowestReading {
		return
	}
	l.own.read(now) // whose base says how long a rest must be
	strain, used := l.leases.readMedian(), float64(l.used)
	switch {
	case strain <= 1 && l.used < int(l.seats):
		l.seats, l.lifted = mostSeats, true
	case strain <= 1:
		l.seats += 1 + (1-strain)*(1-strain)*l.seats
	case l.used <= l.least: // so the delay has another cause
	case l.lifted: // one round may be a stall
		l.seats, l.lifted = 2*used, false
	default:
		l.seats = min(l.seats, used) / strain
	}
	l.beginRound(now)
}

// readMedian is read for long rounds. The base soon follows a store that has become slow, and drops at once if a flood's backlog has raised it.
func (g *gauge) readMedian() (strain float64) {
	if len(g.calmTimes) >= leastTimes {
		g.base = min(g.typical(&g.calmTimes), 2*g.base+g.allowance)
	}
	if !g.ready() {
		g.times = g.times[:0]
		return 0
	}
	typical := g.typical(&g.times)
	g.base = min(g.base, typical)
	return float64(typical-g.base) / float64(max(g.allowance, g.base)) // slow Leases are also more uneven
}
