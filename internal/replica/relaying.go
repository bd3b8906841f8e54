package replica

import (
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/relay"
	"example.com/keyspace.git/internal/wire/link"
)

// sendLocked sends a message to a peer, by way of another if that spares this machine's link.
// Stripes need no relay, since their leaders are spread.
func (c *core) sendLocked(to *peer, m consensus.Message) {
	var via uint64
	if c.self.Shard.Class.Policy().Floods && c.stripe == nil {
		via = c.relays.Route(m.Raft, c.now(), func(id uint64) bool { return c.peers[id] != nil && c.peers[id].conn != nil })
	}
	if via == 0 {
		to.conn.Send(frameMessage, m.Append)
		return
	}
	m.Raft = relay.Strip(m.Raft)
	c.metrics.relayed.Add(float64(len(m.Raft.GetEntries())))
	c.peers[via].conn.Send(frameRelay, m.Append)
}

// A relayJob is a leader's stripped append, and the last of its entries: those that are not in the log yet.
type relayJob struct {
	consensus.Message
	to       *link.Conn
	unsynced []*raftpb.Entry
}

// passOnLocked starts to relay appends, in order, and returns those whose entries have yet to arrive.
func (c *core) passOnLocked(appends []consensus.Message) []consensus.Message {
	for ; len(appends) > 0; appends = appends[1:] {
		m := appends[0]
		unsynced, arrived := c.node.Unsynced(m.Raft.GetIndex()+1, relay.Last(m.Raft)+1)
		if !arrived {
			break
		}
		if to := c.peers[m.Raft.GetTo()]; to != nil && to.conn != nil && m.History == c.node.History {
			c.relayJobs.put(relayJob{m, to.conn, unsynced})
			c.announceRelayingLocked()
		}
	}
	return appends
}

// announceRelayingLocked has routers take their feeds elsewhere, before those fill this machine's link.
func (c *core) announceRelayingLocked() {
	now, until := c.now(), c.relaysUntil
	if c.relaysUntil = now + time.Second; now >= until {
		c.sendBeaconsLocked(true)
	}
}

// relayLoop may read the disk, which must not hold up this replica's own appends. What it cannot fill in is lost, and Raft sends it again.
func (c *core) relayLoop() {
	for jobs := range c.relayJobs.batches(c.ctx) {
		for _, job := range jobs {
			var synced []*raftpb.Entry
			if lo, hi := job.Raft.GetIndex()+1, relay.Last(job.Raft)+1-uint64(len(job.unsynced)); lo < hi {
				synced, _ = c.log.Entries(lo, hi, math.MaxUint64)
			}
			if relay.Fill(job.Raft, append(synced, job.unsynced...)) {
				job.to.Send(frameRelayed, job.Append)
			}
		}
	}
}
