package balance

import (
	"slices"
	"time"
)

// A Caller is one connection that could be moved.
type Caller struct {
	// Account is the same for its next connection.
	Account uint64
	Since   time.Time
	// Watching callers connect again at once, and others only with their next request.
	Watching bool
}

const (
	// A caller that is not back after this long has gone to another gateway. The second is for one with no watch, which renews every 10 s.
	watchersReturnIn, othersReturnIn = 3500 * time.Millisecond, 12 * time.Second
	// A new connection is left alone for this long, so that its watches have begun.
	settleTime = 8 * time.Second
	// Each caller that has gone to another gateway lets this many more be sent away.
	reward = 8
)

// A Mover chooses whom one gateway sends away. It has no clock, and is not safe for concurrent use.
//
// A caller comes straight back if it has only this gateway's address, or if the load balancer does not use the emptier gateway.
// So sending a caller away costs a credit, and only those that stay away earn more. With no credit it makes a small trial, ever less often.
// Callers can also stay away and still never reach the emptier gateway. So none earns credit once as many were sent away as the gateway has held.
type Mover struct {
	// away has, for each caller that was lately sent away, the time from which it counts as gone. Callers can share an account.
	away           map[uint64][]time.Time
	lastRound      time.Time
	lastCallers    int // in that round
	credit         int
	unevenSince    time.Time // or zero
	nextTrial      time.Time
	sent, mostHeld int // since unevenSince
}

// Restart forgets that callers have come back. It is for when a gateway has joined.
func (m *Mover) Restart() { m.unevenSince = time.Time{} }

// Round returns the indexes of the callers to send away now, given all that the gateway has.
func (m *Mover) Round(now time.Time, callers []Caller, own Load, others []Load) (chosen []int) {
	underWay := m.followDepartures(now, callers)
	// The others' loads are up to a round old. If the gateway compared its newest with those, a crowd that comes evenly would look like its own excess.
	own.Connections = min(len(callers), m.lastCallers)
	m.lastCallers = len(callers)
	count, even := excess(own, others, underWay)
	if even {
		m.unevenSince, m.credit = time.Time{}, 0
		return nil
	}
	if m.unevenSince.IsZero() {
		m.unevenSince, m.nextTrial, m.sent, m.mostHeld = now, now, 0, 0
	}
	m.mostHeld = max(m.mostHeld, len(callers))
	if m.credit == 0 && underWay == 0 && !now.Before(m.nextTrial) {
		m.credit = max(4, len(callers)/64)
		m.nextTrial = now.Add(now.Sub(m.unevenSince) / 2)
	}
	for i, caller := range callers {
		if len(chosen) >= min(count, m.credit) {
			break
		}
		if now.Sub(caller.Since) < settleTime {
			continue
		}
		wait := othersReturnIn
		if caller.Watching {
			wait = watchersReturnIn
		}
		m.away[caller.Account] = append(m.away[caller.Account], now.Add(wait))
		chosen = append(chosen, i)
	}
	m.credit, m.sent = m.credit-len(chosen), m.sent+len(chosen)
	return chosen
}

// followDepartures returns how many callers have neither come back nor stayed away for long enough to count as gone.
func (m *Mover) followDepartures(now time.Time, callers []Caller) (underWay int) {
	if m.away == nil {
		m.away = map[uint64][]time.Time{}
	}
	for _, caller := range callers {
		if sent := m.away[caller.Account]; len(sent) > 0 && caller.Since.After(m.lastRound) {
			m.away[caller.Account] = sent[1:]
		}
	}
	m.lastRound = now
	for account, sent := range m.away {
		left := slices.DeleteFunc(sent, now.After)
		m.credit = min(m.credit+reward*(len(sent)-len(left)), len(callers), max(m.credit, m.mostHeld-m.sent))
		m.away[account], underWay = left, underWay+len(left)
		if len(left) == 0 {
			delete(m.away, account)
		}
	}
	return underWay
}
