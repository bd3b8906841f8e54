package replica

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/replica/wal"
)

// An opening is what every part of a core may use, with no lock: the open log, the state, and how long they last.
// A part's other fields say all else that it can reach.
type opening struct {
	*process
	log      *wal.Log
	replayTo uint64 // the commit index that the log was opened with
	store    atomic.Pointer[state.Store]
	readable atomic.Bool // the state may be read: see consensus.Status

	ctx  context.Context // ends when the core must close; its cause says why
	fail context.CancelCauseFunc
}

// A driver is a part's way to the Node. It runs step under the core's lock.
type driver func(step func(*consensus.Node))

// await waits for a timer, and returns false if the core closes first.
func (o *opening) await(timer <-chan time.Time) bool {
	select {
	case <-timer:
		return true
	case <-o.ctx.Done():
		return false
	}
}

func (o *opening) use(store *state.Store) {
	o.store.Store(store)
}

// hasReplayed reports whether a state at an index has all that the log knew to be committed when it was opened, as far as any gap.
func (o *opening) hasReplayed(applied uint64) bool {
	return applied >= min(o.replayTo, cmp.Or(o.log.Gap().After, o.replayTo))
}
