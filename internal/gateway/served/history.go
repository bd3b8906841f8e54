package served

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/gateway/watchstream"
)

// A busy apiserver may drop its oldest events between naming them and being asked for them.
// So each restart of a log that follows another begins later, and the one after mostRestarts begins at the present.
const mostRestarts = 4

var errHasHistory = errors.New("the apiserver has every event")

// longestHistory returns the apiserver that can go back furthest, and from which version.
// A log that begins there can resume every watch that an apiserver could, so a new gateway serves the callers of one that has ended.
func (f *Feed) longestHistory(ctx context.Context, servers []apiserver, restarts int) (apiserver, uint64, error) {
	type history struct {
		server apiserver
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

// oldestVersion asks an apiserver for the events after version 1. The refusal of a watch cache names the oldest version that it has.
// Without a cache the result is 1 if it has them all, and otherwise 0.
func (f *Feed) oldestVersion(ctx context.Context, server apiserver) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	err := f.readWatch(ctx, server, watchQuery(1, time.Second), func() {}, func(watchstream.Event, []byte) error { return errHasHistory })
	if refusal, expired := errors.AsType[expiry](err); expired {
		return refusal.oldest, nil
	}
	if err == nil || errors.Is(err, errHasHistory) {
		return 1, nil
	}
	return 0, err
}

func (f *Feed) lacksCache(ctx context.Context, server apiserver) bool {
	oldest, err := f.oldestVersion(ctx, server)
	return err == nil && oldest <= 1
}

// historyAt returns where a log can begin at an apiserver. If that names no oldest version, it is now.
func (f *Feed) historyAt(ctx context.Context, server apiserver, restarts int) (uint64, error) {
	oldest, err := f.oldestVersion(ctx, server)
	if err != nil || oldest > 0 && restarts == 0 {
		return oldest, err
	}
	current, err := f.storeVersion(ctx, server)
	if err != nil || oldest == 0 || oldest >= current {
		return current, err
	}
	return oldest + (current-oldest)>>max(mostRestarts-restarts, 0), nil
}
