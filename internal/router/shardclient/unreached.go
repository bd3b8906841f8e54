package shardclient

import (
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// A link may fail between a router and the leader while the followers reach both. Raft sees nothing
// wrong then. So a Client tells the replicas that it can hear which ones it cannot, and the shard
// moves its leadership to one that every router reaches.
const (
	// A leader that has writes sends a beacon well within this time, even if it commits none.
	// It is also long enough to dial a replica that has just started.
	leaderSilentAfter = 350 * time.Millisecond
	complainEvery     = 100 * time.Millisecond
)

type complaints struct {
	tickedAt, sentAt time.Duration
	unusedAt         time.Duration     // when no write was last waiting
	connectedAt      [64]time.Duration // by ID, when each replica last had a connection
}

// complainLocked runs at each of the housekeeper's ticks.
func (c *Client) complainLocked(now time.Duration) {
	k := &c.complaints
	awake := now-k.tickedAt < leaderSilentAfter/2 && k.tickedAt != 0 // otherwise news may be waiting, unread
	if k.tickedAt = now; !awake || !c.writer.HasWork() {
		k.unusedAt = now
	}
	var unreached shardapi.Unreached
	var latest time.Duration
	for _, r := range c.replicas {
		latest = max(latest, r.contact.heardAt)
	}
	for _, r := range c.replicas[:min(len(c.replicas), len(k.connectedAt)-1)] {
		if r.contact.conn != nil || !awake {
			k.connectedAt[r.id] = now
		}
		silence := now - r.contact.heardAt
		if latest-r.contact.heardAt < complainEvery || now-latest > leaderSilentAfter {
			silence = 0 // silence counts only while another replica is heard; otherwise this process may be too starved to read
		}
		if now-k.connectedAt[r.id] > leaderSilentAfter || (r.contact.conn != nil && silence > silentAfter) ||
			(r.contact.beacon.Serving && min(silence, now-k.unusedAt) > leaderSilentAfter) {
			unreached |= 1 << r.id
		}
	}
	if unreached == 0 || now-k.sentAt < complainEvery {
		return
	}
	k.sentAt = now
	for _, r := range c.replicas {
		if r.contact.conn != nil && unreached>>r.id&1 == 0 {
			r.contact.conn.Send(shardapi.FrameUnreached, unreached.Append)
		}
	}
}
