package replica

import (
	"slices"
	"time"

	"example.com/keyspace.git/internal/replica/consensus"
)

// A peer's round trip is the least that was seen in one or two spans. A leader's own flood drains more often than that,
// and must not count, since it would follow the leadership.
const tripEvery, tripSpan = 100 * time.Millisecond, 3 * time.Second

// A tripMeter has the least samples of this span and the last. Each is 0 if the connection was missing.
type tripMeter struct {
	least, before time.Duration
	began         time.Duration
}

func (m *tripMeter) add(trip, now time.Duration) {
	if now-m.began >= tripSpan {
		m.before, m.least, m.began = m.least, trip, now
	}
	m.least = min(m.least, trip)
}

func (m *tripMeter) trip() time.Duration { return min(m.least, m.before) }

// measureTripsLocked tells the Node how far its peers are.
func (c *core) measureTripsLocked(n *consensus.Node, now time.Duration) {
	for _, p := range c.peers {
		if p.conn != nil {
			p.trips.add(p.conn.SteadyTrip(), now)
		} else {
			p.trips.add(0, now)
		}
	}
	n.SetTrips(func(id uint64) time.Duration {
		if p := c.peers[id]; p != nil {
			return p.trips.trip()
		}
		return 0
	})
}

// linkQueueLocked returns how long the log waits in the network on its quickest way to a peer.
func (c *core) linkQueueLocked() time.Duration {
	var delays []time.Duration
	for _, p := range c.peers {
		if p.conn != nil {
			delays = append(delays, p.conn.QueueDelay())
		}
	}
	if len(delays) == 0 {
		return 0
	}
	return slices.Min(delays)
}
