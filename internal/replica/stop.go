package replica

import "example.com/keyspace.git/internal/replica/consensus"

// stop hands over leadership and seals the log, so that a reboot does not need every other replica.
// It returns once the core has begun to close.
func (c *core) stop() {
	c.handOver(0, "this replica is stopping")
	c.drive(func(n *consensus.Node) {
		var keepers []uint64
		for id, p := range c.peers {
			if p.Machine.Name != c.self.Machine.Name && p.conn != nil && p.listening > 0 { // one on this machine would reboot too
				keepers = append(keepers, id)
			}
		}
		n.Stop(keepers)
	})
	<-c.ctx.Done()
}
