package livecopy

import (
	"bytes"
	"context"
	"errors"
	"sync"
)

// maxPendingBytes bounds the changes of one source that wait to be applied.
const maxPendingBytes = 8 << 30

var errTooManyChanges = errors.New("8 GiB of it changed during one pass over its keys: try again when it is less busy")

// A Follower keeps the latest change to each key of a source, from the moment
// that the copy begins. Fetching them afterwards would race its compaction.
type Follower struct {
	mu       sync.Mutex
	pending  map[string]KeyValue
	bytes    int
	through  int64
	advanced chan struct{} // holds a token when through has risen
}

// NewFollower returns a Follower of the changes after a revision.
func NewFollower(revision int64) *Follower {
	return &Follower{pending: map[string]KeyValue{}, through: revision, advanced: make(chan struct{}, 1)}
}

// Add takes the next changes, which are all that there are through a revision.
func (f *Follower) Add(changes []KeyValue, through int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, kv := range changes {
		old := f.pending[string(kv.Key)]
		kv.Key, kv.Value = bytes.Clone(kv.Key), bytes.Clone(kv.Value) // or one key would hold its whole message
		f.pending[string(kv.Key)] = kv
		f.bytes += len(kv.Key) + len(kv.Value) - len(old.Key) - len(old.Value)
	}
	f.through = through
	select {
	case f.advanced <- struct{}{}:
	default:
	}
	if f.bytes > maxPendingBytes {
		return errTooManyChanges
	}
	return nil
}

// Take is a Changes. It waits until the follower has reached a revision, and hands over all that
// it has, with the revision that this brings a copy to.
func (f *Follower) Take(ctx context.Context, revision int64) (changes map[string]KeyValue, through int64, err error) {
	for {
		f.mu.Lock()
		if through = f.through; through >= revision {
			changes, f.pending, f.bytes = f.pending, map[string]KeyValue{}, 0
			f.mu.Unlock()
			return changes, through, nil
		}
		f.mu.Unlock()
		select {
		case <-f.advanced:
		case <-ctx.Done():
			return nil, 0, context.Cause(ctx)
		}
	}
}
