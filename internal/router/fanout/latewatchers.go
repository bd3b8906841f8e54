package fanout

import (
	"context"
	"time"
)

// A flood leaves a shard only seconds of history, unless it is told that a watcher needs more. A hub tells it while
// some watcher is late and still reading, or the feed is late. One that has stopped reading costs the shard nothing.

// lateTicks is how far behind a late watcher is. That leaves time to tell the shard, well before its history goes.
const lateTicks = int(4 * time.Second / tickInterval)

// lateness is guarded by Hub.mu, apart from work.
type lateness struct {
	revisions [lateTicks]int64 // the shard's at the last ticks, oldest first
	seen      bool             // a late watcher has read since the last tick
	work      signal
}

// noteRead takes the revision through which a watcher has just read events.
func (l *lateness) noteRead(through int64) { l.seen = l.seen || through < l.revisions[0] }

func (h *Hub) checkLatenessLocked(revision int64) {
	l := &h.lateness
	if l.seen || h.interests.size > 0 && h.head < l.revisions[0] {
		l.work.send()
	}
	copy(l.revisions[:], l.revisions[1:])
	l.revisions[lateTicks-1], l.seen = revision, false
}

func (h *Hub) tellOfLateness(ctx context.Context) {
	for {
		select {
		case <-h.lateness.work:
			h.options.KeepHistory(ctx)
		case <-ctx.Done():
			return
		}
	}
}
