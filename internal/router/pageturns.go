package router

import (
	"context"

	"golang.org/x/sync/semaphore"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// leastPageTurnBytes is what a page counts as however well it packs, since a replica must still find its keys.
const leastPageTurnBytes = shardapi.PageBytes / 4

// pageTurns bounds a shard's list pages in flight, by their bytes on the link. More would only wait in buffers, and come back
// in bursts that delay writes. One flow may have only half, so that another's page does not wait behind all of its lists.
type pageTurns struct {
	all    *semaphore.Weighted
	byFlow [256]*semaphore.Weighted // by its hash
}

func newPageTurns(pages int) *pageTurns {
	t := &pageTurns{all: semaphore.NewWeighted(int64(pages) * shardapi.PageBytes)}
	for i := range t.byFlow {
		t.byFlow[i] = semaphore.NewWeighted(int64(pages) * shardapi.PageBytes / 2)
	}
	return t
}

func (t *pageTurns) of(flow admission.Flow) *semaphore.Weighted {
	return t.byFlow[int(flow)&(len(t.byFlow)-1)]
}

// take waits for the turn of a page of about so many bytes, which are 0 if that is not known. It fails if ctx ends.
func (t *pageTurns) take(ctx context.Context, flow admission.Flow, likelyBytes int) (end func(), err error) {
	bytes, ofFlow := int64(pageTurnBytes(likelyBytes)), t.of(flow)
	if err := ofFlow.Acquire(ctx, bytes); err != nil {
		return nil, err
	}
	if err := t.all.Acquire(ctx, bytes); err != nil {
		ofFlow.Release(bytes)
		return nil, err
	}
	return func() { t.all.Release(bytes); ofFlow.Release(bytes) }, nil
}

func pageTurnBytes(likelyBytes int) int {
	if likelyBytes == 0 {
		return shardapi.PageBytes
	}
	return min(max(likelyBytes, leastPageTurnBytes), shardapi.PageBytes)
}

// wouldWait reports whether a whole page of the flow would.
func (t *pageTurns) wouldWait(flow admission.Flow) bool {
	for _, turns := range []*semaphore.Weighted{t.of(flow), t.all} {
		if !turns.TryAcquire(shardapi.PageBytes) {
			return true
		}
		turns.Release(shardapi.PageBytes)
	}
	return false
}
