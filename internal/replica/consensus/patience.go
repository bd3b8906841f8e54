package consensus

// A replica's patience is the silence after which it takes a leader, or a
// leader's quorum, to be gone. It is leastPatience where messages are prompt.
// On starved machines or a congested network that would depose every leader
// before its first answer came, so it is also twice any recent wait that ended well.
//
// A wait that ended with another leader, or that only this replica had, teaches
// nothing: real failures, however frequent, must not slow the next failover.
const (
	mostPatienceTicks = 8 * electionTicks
	patienceFadeTicks = 40 // for each tick of patience
)

// outlasted notes that peers which were alive all along took so long to be heard.
func (n *Node) outlasted(ticks int) {
	if ticks < mostPatienceTicks { // any longer is an outage
		n.patience = max(n.patience, min(2*ticks, mostPatienceTicks))
	}
}

func (n *Node) fadePatience() {
	if n.now%patienceFadeTicks == 0 {
		n.patience = max(n.patience-1, n.leastPatience)
	}
}

// extraPatience is what recent waits have added.
func (n *Node) extraPatience() int { return n.patience - n.leastPatience }
