package fanout

import (
	"context"

	"example.com/keyspace.git/internal/wire/pause"
)

// learnOfMove finds out whether a compaction that the feed has skipped to was the shard's moving out. That needs a
// leader, and concerns only watches of later revisions, so the feed does not wait for it.
func (h *Hub) learnOfMove(ctx context.Context) (again bool) {
	compacted := h.skippedTo.Load()
	if compacted == 0 {
		return false
	}
	moved, err := h.movedOut(ctx, compacted)
	if err != nil {
		return pause.For(ctx, retryPause)
	}
	if moved {
		var woken []*watcher
		h.mu.Lock()
		for in := range h.interests.all() {
			woken = in.rouse(h.head+1, woken)
		}
		h.mu.Unlock()
		wake(woken, 0)
	}
	return false
}
