package listgate

// lanes divide a gateway's wide reads among the apiservers that are its own for those. So the bound holds at each apiserver, and not only on average.
// A lane is an apiserver's place in an order that all gateways share. lanes is not safe for concurrent use.
type lanes struct {
	first, count int
	units        map[int]int // under way in each lane that has any
}

// take returns the lane with the fewest units.
func (l *lanes) take(units int) (lane int) {
	lane = l.first
	for other := l.first + 1; other < l.first+l.count; other++ {
		if l.units[other] < l.units[lane] {
			lane = other
		}
	}
	l.units[lane] += units
	return lane
}

func (l *lanes) give(lane, units int) {
	l.units[lane] -= units
	if l.units[lane] == 0 {
		delete(l.units, lane)
	}
}
