package shardclient

import (
	"context"
	"slices"
	"time"
)

const inquireEvery, inquireWithin = 200 * time.Millisecond, time.Second

// An inquiry finds the history of a stripe that has had no quorum since the Client began. Its survivors cannot tell whether
// they were left behind. But each restore or recovery begins an epoch, and the ordering group knows in which the stripe serves.
type inquiry struct {
	open   bool
	nextAt time.Duration
	found  history
}

// inquireLocked asks the ordering group in the background, if there is a replica to ask about.
func (c *Client) inquireLocked(now time.Duration) {
	q := &c.inquiry
	if c.options.Epoch == nil || q.open || now < q.nextAt || !slices.ContainsFunc(c.replicas, isSurvivor) {
		return
	}
	q.open, q.nextAt = true, now+inquireEvery
	go func() {
		ctx, cancel := context.WithTimeout(c.ctx, inquireWithin)
		defer cancel()
		epoch, known := c.options.Epoch(ctx)
		c.update(func(now time.Duration) {
			if q.open = false; known {
				q.found = c.historyOfLocked(epoch)
				c.chooseRoutesLocked(now)
			}
		})
	}()
}

func isSurvivor(r *replica) bool { return r.contact.beacon.Readable && r.contact.beacon.HasEpoch }

// historyOfLocked returns the history that has an epoch. It returns none if a replica is in a later one, which has yet to rejoin, or if two have it.
func (c *Client) historyOfLocked(epoch uint64) (found history) {
	for _, r := range c.replicas {
		switch b := r.contact.beacon; {
		case b.Epoch > epoch:
			return history{}
		case b.Epoch < epoch || !isSurvivor(r):
		case found.known && found.name != b.History:
			return history{}
		default:
			found = history{name: b.History, known: true}
		}
	}
	return found
}
