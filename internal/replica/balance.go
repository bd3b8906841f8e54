package replica

import (
	"time"

	"keyspace/internal/consensus"
)

const (
	// The wait doubles after each handover, in case the preferred replica keeps giving leadership up.
	minBalanceEvery = 30 * time.Second
	maxBalanceEvery = time.Hour
	// A leader that is in a critical replica's way waits from this long to minBalanceEvery.
	makeWayEvery = time.Second

	keepsUpWithin = 4 * bulkTickEvery
)

// balanceLoop passes leadership to a replica that is better placed, once that one is keeping up.
func (c *core) balanceLoop() {
	better, inTheWay := c.Cluster.BetterLeaders(c.self)
	every, longest, why := minBalanceEvery, maxBalanceEvery, "to spread leaders over machines"
	if inTheWay {
		every, longest, why = makeWayEvery, minBalanceEvery, "to leave this machine to a critical shard"
	}
	for len(better) > 0 && c.await(time.After(every)) {
		var before consensus.Status
		c.drive(func(n *consensus.Node) { before = n.Status() })
		if !before.Serving || !c.await(time.After(keepsUpWithin)) {
			continue
		}
		c.drive(func(n *consensus.Node) {
			for _, r := range better {
				if n.AppliedBy(r.RaftID) >= before.Applied.Index && n.Handover(r.RaftID, why) {
					every = min(2*every, longest)
					return
				}
			}
		})
	}
}
