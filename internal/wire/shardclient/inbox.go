package shardclient

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/session"
)

// fullInbox writes still fit a core's cache. Without a bound, one long wait makes a batch that causes a longer one.
const fullInbox = 256

// An inbox gathers the writes of one read from a client, and those that arrive while the Client's lock is taken. A goroutine
// that sleeps on that lock loses the time of dozens of requests, so connections' readers leave the waiting to another.
type inbox struct {
	mu      sync.Mutex
	waiting []session.Submission
	line    presence.Line // of the last of those

	spare   []session.Submission // guarded by the Client's lock
	awaited atomic.Bool          // a goroutine waits for that lock, and has yet to take what is waiting
	empty   func()               // the Client's emptyInbox, bound once
}

// post gets a write to the writer. It waits only if the inbox is full.
func (c *Client) post(s session.Submission) {
	in, tie := &c.inbox, s.Write.Caller.Tie() // once in the inbox, the write may end at any time
	in.mu.Lock()
	in.waiting = append(in.waiting, s)
	waiting, sameLine := len(in.waiting), tie.Line == in.line
	in.line = tie.Line
	in.mu.Unlock()
	switch {
	case waiting >= fullInbox:
		c.update(c.emptyInboxLocked)
	case waiting == 1 || !sameLine: // no write waits for the end of another client's read
		tie.AfterRead(in.empty)
	}
}

func (c *Client) emptyInbox() {
	if c.mu.TryLock() {
		c.updateAndUnlock(c.emptyInboxLocked)
	} else if !c.inbox.awaited.Swap(true) {
		go c.update(func(now time.Duration) {
			c.inbox.awaited.Store(false)
			c.emptyInboxLocked(now)
		})
	}
}

func (c *Client) emptyInboxLocked(time.Duration) {
	in := &c.inbox
	in.mu.Lock()
	taken, now := in.waiting, c.now() // which must be later than each of them was posted
	if in.waiting, in.spare = in.spare[:0], taken; in.line != nil && c.options.Docket == nil {
		c.writingUntil.Store(int64(now + writingFor))
	}
	in.mu.Unlock()
	c.useLocked(now)
	c.hearSharedStampsLocked(taken, now)
	c.writer.SubmitAll(taken, now)
	clear(taken)
	c.noteCallLocked(now)
}
