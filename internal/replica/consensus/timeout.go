package consensus

// A replica's election timeout is the silence after which it takes a leader, or a leader's quorum, to be gone.
// It is minTimeout where messages are prompt. On starved machines or a congested network that would depose
// every leader before its first answer came. So it rises to twice any recent silence after which the
// peers turned out to be alive, and then falls slowly.
//
// A silence that ended with another leader, or that only this replica saw, does not raise it:
// real failures, however frequent, must not slow the next failover.
const (
	maxTimeoutTicks  = 8 * electionTicks
	timeoutFadeTicks = 40 // the timeout falls by one tick this often
)

// outlasted raises the timeout after a silence of so many ticks from peers that were alive all along.
func (e *election) outlasted(ticks int) {
	if ticks < maxTimeoutTicks { // any longer is an outage
		e.timeout = max(e.timeout, min(2*ticks, maxTimeoutTicks))
	}
}

func (e *election) fadeTimeout() {
	if e.now%timeoutFadeTicks == 0 {
		e.timeout = max(e.timeout-1, e.minTimeout)
	}
}

// extraTimeout returns how far the timeout is above its minimum.
func (v *view) extraTimeout() int { return v.timeout - v.minTimeout }
