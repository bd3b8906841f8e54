package shardclient

import (
	"time"

	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// Two lost packets in a row silence a connection for longer than a cut may go unnoticed, since TCP waits before each try.
// So during a roll call the Client also knocks at an overdue leader: it opens new connections, each of which is a fresh try.
// If none opens, the path is cut, and the replicas need not wait to see whether the silence lasts.
// A path that loses a fifth of its packets each way fails nine knocks once in 10,000 times.
const knocksAtOnce = 3

// knocks are those at a replica since it became overdue.
type knocks struct {
	rounds   int
	at       time.Duration // of the last round
	answered bool
}

// knock returns the replicas to knock at now, and those that are cut off. calling says whether a roll call has just left.
func (l *lookout) knock(replicas []*replica, calling bool, now time.Duration) (knock, cut shardapi.Unreached) {
	for _, r := range replicas {
		k := &r.knocks
		if follows := r.contact.conn != nil && !r.contact.beacon.Serving; follows || now <= l.dueAt(r) {
			*k = knocks{}
			continue
		}
		if k.answered {
			continue
		}
		if now-k.at >= callEvery && (calling || k.rounds < rollCalls) {
			k.rounds, k.at = k.rounds+1, now
			knock |= shardapi.Only(r.id)
		}
		if k.rounds >= rollCalls {
			cut |= shardapi.Only(r.id)
		}
	}
	return knock, cut
}

// knockAt makes a round of knocks. Only the housekeeper's goroutine calls it.
func (c *Client) knockAt(r *replica) {
	for range knocksAtOnce {
		c.links.Go(func() {
			if link.Knock(*r.wanted.Load(), r.member) {
				c.update(func(time.Duration) { r.knocks.answered = true })
			}
		})
	}
}
