package gate

import "time"

// A Pacer finds how many seats the apiservers can bear, as a Gate does, for a caller that gives the seats out by rules of its own.
// It takes the time as an input, and is not safe for concurrent use.
type Pacer struct {
	limit limit
	began time.Time // at a rest
}

// NewPacer takes a policy's least seats and allowances.
func NewPacer(now time.Time, p Policy) *Pacer {
	return &Pacer{limit: newLimit(p), began: lastRest(now)}
}

// Seats returns how many may be in use.
func (p *Pacer) Seats(now time.Time) int {
	p.limit.adjust(now.Sub(p.began))
	return p.limit.open(now.Sub(p.began))
}

// InUse says how many seats are in use.
func (p *Pacer) InUse(seats int) { p.limit.used = max(p.limit.used, seats) }

// TooFew says that a request has found no seat. Only then do the seats grow.
func (p *Pacer) TooFew() { p.InUse(int(p.limit.seats)) }

// Took says how long an apiserver took over a request, and how many seats were in use when it ended.
func (p *Pacer) Took(d time.Duration, inUse int) { p.limit.own.add(d, inUse <= p.limit.least) }

// LeaseTook is Took for the write of a Lease.
func (p *Pacer) LeaseTook(d time.Duration, inUse int) { p.limit.leases.add(d, inUse <= p.limit.least) }
