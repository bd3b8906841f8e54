package replica

import (
	"time"

	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/threads"
)

// The digest of the keys misses a wrong version that has been replaced, though watches and reads of the past still get it.
// So a follower also tells each leader all the history that it holds, once, in stretches from the oldest on.

// unjudgedHistories is how many stretches may wait for a leader. One that is dropped is left to the next comparison.
const unjudgedHistories = 64

// A listener is whom a store's history is being told. No frame is lost while it stays the same.
type listener struct {
	store *state.Store
	conn  *link.Conn
	term  uint64
}

// A historyTeller remembers how far a listener has been told.
type historyTeller struct {
	listener listener
	through  int64
}

// next returns the zero digest if there is nothing to tell.
func (t *historyTeller) next(to listener) state.HistoryDigest {
	if to != t.listener {
		*t = historyTeller{listener: to}
	}
	stats := to.store.Stats()
	widenForHistory(stats.Revision - max(t.through, stats.CompactRevision))
	d, ok := to.store.DigestHistory(t.through)
	if !ok {
		return state.HistoryDigest{}
	}
	t.through = d.Through
	return d
}

// widenForHistory keeps a long stretch from holding a process's only thread.
func widenForHistory(revisions int64) {
	const manyRevisions = 16 << 10
	if revisions > manyRevisions {
		threads.Widen()
	}
}

// judgeHistories is apart from the comparer's loop, since a stretch is told only once, also during a comparison or the rest after it.
func (c *comparer) judgeHistories() {
	for {
		select {
		case <-c.ctx.Done():
			return
		case d := <-c.histories:
			c.awaitRevision(d.history.Through, time.Second, c.ctx.Done()) // a follower may apply an entry first
			widenForHistory(d.history.Through - d.history.From)
			if store := c.store.Load(); store.Stats().Epoch == d.epoch && store.ContradictsHistory(d.history) {
				c.Log.Warn("a follower's digest is not this replica's", "from", d.history.From, "through", d.history.Through)
				c.historyInDoubt.Store(true)
			}
		}
	}
}
