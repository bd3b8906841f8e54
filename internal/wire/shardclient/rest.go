package shardclient

import (
	"context"
	"sync/atomic"
	"time"
)

// rest is the state of a Client that connects only while it is used. To a request
// that wakes it, the shard looks as if it had just lost its leader.
type rest struct {
	resting atomic.Bool                     // changes only under the Client's lock
	over    chan struct{}                   // signalled when resting turns false
	awake   atomic.Pointer[context.Context] // ends when the connections must close
	reads   atomic.Int64                    // under way
	usedAt  time.Duration                   // the Client's lock guards it
}

// run keeps the Client connected whenever it is not resting, until it is closed.
func (c *Client) run() {
	for c.ctx.Err() == nil {
		if c.rest.resting.Load() {
			select {
			case <-c.rest.over:
			case <-c.ctx.Done():
			}
			continue
		}
		awake, hangUp := context.WithCancel(c.ctx)
		c.rest.awake.Store(&awake)
		for _, r := range c.replicas {
			c.connect(r)
		}
		c.update(c.followMembersLocked)
		c.keepHouse()
		hangUp()
		c.links.Wait()
	}
}

// useLocked notes a request, and ends a rest.
func (c *Client) useLocked(now time.Duration) {
	c.rest.usedAt = now
	if !c.rest.resting.Load() || c.ctx.Err() != nil {
		return
	}
	for _, r := range c.replicas {
		r.dialedAt = now
	}
	c.writer.Forgive(now)
	c.chooseRoutesLocked(now)
	c.rest.resting.Store(false)
	select {
	case c.rest.over <- struct{}{}:
	default:
	}
}

func (c *Client) restIfUnusedLocked(now time.Duration) (rests bool) {
	if c.rest.reads.Load() > 0 || c.writer.HasWork() {
		c.rest.usedAt = now
	}
	rests = c.options.RestAfter > 0 && now-c.rest.usedAt > c.options.RestAfter
	c.rest.resting.Store(rests)
	return rests
}

// Wake counts as a use of the Client.
func (c *Client) Wake() { c.update(c.useLocked) }
