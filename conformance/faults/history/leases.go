package history

import (
	"sort"
	"time"
)

const (
	// lateness is how long a lease may outlive its TTL while the shard has a leader.
	lateness = 300 * time.Millisecond
	// servingGap is the longest silence between acknowledged writes that still counts as having a leader.
	servingGap = 20 * time.Millisecond
)

func (c *checker) checkLeases() {
	acks := c.acknowledgements()
	for _, l := range c.Leases {
		gone, lastSeen := l.NotFound, time.Duration(0)
		goneBy := func(t time.Duration) {
			if gone == 0 || t < gone {
				gone = t
			}
		}
		changes := c.byKey[l.Key]
		for _, e := range changes {
			if e.ID == 0 {
				goneBy(e.Received)
			}
		}
		for _, read := range c.reads[l.Key] {
			if len(read.Saw) > 0 {
				lastSeen = max(lastSeen, read.Sent)
			} else if len(changes) > 0 && changes[0].Revision <= read.Revision {
				goneBy(read.Returned)
			}
		}
		for _, r := range l.Renewals {
			if r.Outcome == Answered && gone != 0 && gone < r.Sent+l.TTL && (l.Revoke.Sent == 0 || l.Revoke.Outcome == Refused || gone < l.Revoke.Sent) {
				c.broken(NeverEarly, "%s was renewed for %v at %v, and was gone at %v", l.Key, l.TTL, r.Sent, gone)
			}
		}
		if l.Revoke.Outcome == Answered && lastSeen > l.Revoke.Returned {
			c.broken(Expires, "%s was revoked by %v, and was there at %v", l.Key, l.Revoke.Returned, lastSeen)
		}
		renewed := l.Renewals[len(l.Renewals)-1].Returned
		if served := servingTime(acks, renewed, lastSeen); served > l.TTL+lateness {
			c.broken(Expires, "%s was last renewed for %v by %v, and was there at %v, after %v with a leader", l.Key, l.TTL, renewed, lastSeen, served)
		} else if len(changes) > 0 && gone == 0 {
			c.broken(Expires, "%s is still there", l.Key)
		}
	}
}

// servingTime returns how much of an interval the shard is known to have spent acknowledging writes.
func servingTime(acks []time.Duration, from, to time.Duration) (served time.Duration) {
	for i := sort.Search(len(acks), func(i int) bool { return acks[i] >= from }) + 1; i < len(acks) && acks[i] <= to; i++ {
		if gap := acks[i] - acks[i-1]; gap <= servingGap {
			served += gap
		}
	}
	return served
}
