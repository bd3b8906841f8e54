package consensus

// A replica's election timeout is the silence after which it takes a leader, or a
// leader's quorum, to be gone. It is minTimeout where messages are prompt.
// On starved machines or a congested network that would depose every leader
// before its first answer came, so it is also twice any recent wait that ended well.
//
// A wait that ended with another leader, or that only this replica had, teaches
// nothing: real failures, however frequent, must not slow the next failover.
const (
	maxTimeoutTicks  = 8 * electionTicks
	timeoutFadeTicks = 40 // for each tick of timeout
)

// outlasted notes that peers which were alive all along took so long to be heard.
func (n *Node) outlasted(ticks int) {
	if ticks < maxTimeoutTicks { // any longer is an outage
		n.timeout = max(n.timeout, min(2*ticks, maxTimeoutTicks))
	}
}

func (n *Node) fadeTimeout() {
	if n.now%timeoutFadeTicks == 0 {
		n.timeout = max(n.timeout-1, n.minTimeout)
	}
}

// extraTimeout is what recent waits have added.
func (n *Node) extraTimeout() int { return n.timeout - n.minTimeout }
