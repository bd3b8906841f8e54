package replica

import (
	"time"

	"keyspace/internal/consensus"
)

const (
	// The wait doubles after each handover, in case the preferred replica keeps giving leadership up.
	minBalanceEvery = 30 * time.Second
	maxBalanceEvery = time.Hour

	keepsUpWithin = 4 * bulkTickEvery
)

// balanceLoop returns leadership to the shard's first replica, which placement
// spreads evenly over the machines, once that replica is keeping up.
func (c *core) balanceLoop() {
	preferred := c.self.Shard.Replicas[0]
	if preferred.Machine == c.self.Machine {
		return
	}
	for every := minBalanceEvery; c.await(time.After(every)); {
		var before consensus.Status
		c.drive(func(n *consensus.Node) { before = n.Status() })
		if !before.Serving || !c.await(time.After(keepsUpWithin)) {
			continue
		}
		c.drive(func(n *consensus.Node) {
			if n.AppliedBy(preferred.RaftID) >= before.Applied.Index && n.Handover(preferred.RaftID, "to spread leaders over machines") {
				every = min(2*every, maxBalanceEvery)
			}
		})
	}
}
