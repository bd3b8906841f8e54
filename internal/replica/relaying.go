package replica

import (
	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/relay"
	"example.com/keyspace.git/internal/wire/codec"
)

// sendLocked sends a message to a peer, by way of another if that spares this machine's link.
// Stripes need no relay, since their leaders are spread.
func (c *core) sendLocked(to *peer, m consensus.Message) {
	var via uint64
	if c.self.Shard.Class.Policy().Floods && c.stripe == nil && to.conn.Remote() {
		via = c.relays.Route(m.Raft, c.now(), func(id uint64) bool { return c.peers[id].conn != nil })
	}
	if via == 0 {
		to.conn.Send(frameMessage, m.Append)
		return
	}
	var count int
	m.Raft, count = relay.Strip(m.Raft)
	c.metrics.relayed.Add(float64(count))
	c.peers[via].conn.Send(frameRelay, func(b []byte) []byte { return m.Append(codec.AppendUint(b, uint64(count))) })
}

// passOn sends a leader's append to the follower that it is for.
func (c *core) passOn(carrier *relay.Carrier, payload []byte) {
	r := codec.NewReader(payload)
	count := int(r.Uint())
	m, err := consensus.ParseMessage(r.Rest())
	to := c.peers[m.Raft.GetTo()]
	if err != nil || to == nil || !carrier.Fill(m.Raft, count) {
		return
	}
	c.mu.Lock()
	conn := to.conn
	c.mu.Unlock()
	if conn != nil {
		conn.Send(frameRelayed, m.Append)
	}
}
