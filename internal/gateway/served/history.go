package served

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/gateway/upstream"
	"example.com/keyspace.git/internal/gateway/watchstream"
)

// A busy apiserver may drop its oldest events between naming them and being asked for them.
// So each restart of a log that follows another begins later, and the one after mostRestarts begins at the present.
const mostRestarts = 4

var errHasHistory = errors.New("the apiserver has every event")

// longestHistory returns the apiserver that can go back furthest, and from which version.
// A log that begins there can resume every watch that an apiserver could, so a new gateway serves the callers of one that has ended.
func (f *Feed) longestHistory(ctx context.Context, servers []*upstream.Server, restarts int) (*upstream.Server, uint64, error) {
	type history struct {
		server *upstream.Server
		from   uint64
		err    error
	}
	histories := make([]history, len(servers))
	var asks sync.WaitGroup
	for i, server := range servers {
		asks.Go(func() {
			from, err := f.historyAt(ctx, server, restarts)
			histories[i] = history{server, from, err}
		})
	}
	asks.Wait()
	firstErr := histories[0].err
	histories = slices.DeleteFunc(histories, func(h history) bool { return h.err != nil })
	if len(histories) == 0 {
		return nil, 0, firstErr
	}
	best := slices.MinFunc(histories, func(a, b history) int { return cmp.Compare(a.from, b.from) })
	return best.server, best.from, nil
}

// historyAt asks an apiserver for the events after version 1. Its refusal names the oldest version that it has.
// If it names none, as without a watch cache, the history begins now.
func (f *Feed) historyAt(ctx context.Context, server *upstream.Server, restarts int) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	err := f.readWatch(ctx, server, watchQuery(1, time.Second), func() {}, func(watchstream.Event, []byte) error { return errHasHistory })
	refusal, expired := errors.AsType[expiry](err)
	switch {
	case err == nil, errors.Is(err, errHasHistory):
		refusal.oldest = 1
	case !expired:
		return 0, err
	}
	if refusal.oldest > 0 && restarts == 0 {
		return refusal.oldest, nil
	}
	current, err := f.storeVersion(ctx, server)
	if err != nil || refusal.oldest == 0 || refusal.oldest >= current {
		return current, err
	}
	return refusal.oldest + (current-refusal.oldest)>>max(mostRestarts-restarts, 0), nil
}
