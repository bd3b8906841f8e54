package shardclient

import (
	"sync"
	"time"

	"example.com/keyspace.git/internal/wire/session"
)

// fullInbox writes still fit a core's cache. Without a bound, one long wait makes a batch that causes a longer one.
const fullInbox = 256

// An inbox gathers the writes that arrive while the Client's lock is taken. A goroutine that sleeps on that lock
// loses the time of dozens of requests, so connections' readers leave the waiting to another.
type inbox struct {
	mu      sync.Mutex
	waiting []submission
	spare   []submission // guarded by the Client's lock
}

type submission struct {
	write  *session.Write
	packed *session.Packed
}

// post gets a write to the writer. It waits only if the inbox is full.
func (c *Client) post(s submission) {
	c.inbox.mu.Lock()
	c.inbox.waiting = append(c.inbox.waiting, s)
	waiting := len(c.inbox.waiting)
	c.inbox.mu.Unlock()
	switch {
	case waiting >= fullInbox:
		c.update(c.emptyInboxLocked)
	case waiting > 1: // it goes with the first
	case c.mu.TryLock():
		c.updateAndUnlock(c.emptyInboxLocked)
	default:
		go c.update(c.emptyInboxLocked)
	}
}

func (c *Client) emptyInboxLocked(now time.Duration) {
	in := &c.inbox
	in.mu.Lock()
	taken := in.waiting
	in.waiting, in.spare = in.spare[:0], taken
	in.mu.Unlock()
	c.useLocked(now)
	for _, s := range taken {
		c.writer.Submit(s.write, s.packed, now)
	}
	clear(taken)
	c.tickSoonLocked()
}
