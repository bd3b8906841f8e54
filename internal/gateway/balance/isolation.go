package balance

import "time"

// isolatedAfter is long enough that no gateway's luck at overloaded apiservers draws the others' nodes to it.
const isolatedAfter = 15 * time.Second

// An Isolation tells a gateway that alone has lost the apiservers from one whose apiservers are down. It has no clock, and is not safe for concurrent use.
//
// Either goes on renewing Leases directly. But the first one's nodes would look well and get no pods, while another gateway could serve them.
// Other gateways write their Leases through the apiservers, so the store shows whether they can.
type Isolation struct {
	first, last time.Time // of the rounds since which others' Leases have been written with no break
}

// Round is for each round in which the gateway has no apiserver. It reports whether other gateways have had one for a while.
func (i *Isolation) Round(now time.Time, othersWrote bool) (isolated bool) {
	if now.Sub(i.last) > staleAfter {
		i.first = now
	}
	if othersWrote {
		i.last = now
	}
	return i.last.Sub(i.first) >= isolatedAfter
}
