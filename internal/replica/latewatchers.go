package replica

import (
	"context"
	"net/http"
	"time"
)

const (
	// A router's word that a watcher is late lasts through a starved client's pauses.
	lateWatcherLasts = 30 * time.Second
	// Routers tell only the leader, and only just after that watcher has read. One compaction by a leader that
	// has not heard would end the history on every replica, so the leader passes the word on.
	passOnLatenessEvery = 5 * time.Second
)

// keepHistory takes a router's word that a watcher is late.
func (c *core) keepHistory() {
	now := c.now()
	c.keepHistoryUntil(now + lateWatcherLasts)
	if at := c.compactTo.passOnAt.Load(); int64(now) < at || !c.compactTo.passOnAt.CompareAndSwap(at, int64(now+passOnLatenessEvery)) {
		return
	}
	for _, r := range c.group().Replicas {
		if r.RaftID != c.self.RaftID {
			c.spawn(func() {
				ctx, cancel := context.WithTimeout(c.ctx, passOnLatenessEvery)
				defer cancel()
				_ = c.ask(ctx, r, http.MethodPost, "/keep-history", nil) // one that does not hear is told again
			})
		}
	}
}

// hearOfLateWatcher serves POST /keep-history.
func hearOfLateWatcher(c *core, _ *http.Request) error {
	c.keepHistoryUntil(c.now() + lateWatcherLasts + passOnLatenessEvery)
	return nil
}

func (c *core) keepHistoryUntil(until time.Duration) {
	if c.compactTo.keepUntil.Swap(int64(until)) < int64(c.now()) {
		c.Log.Info("a watcher is late, so history may take the memory that the keys leave")
	}
}
