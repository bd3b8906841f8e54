package served

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/wire/pause"
)

// An apiserver that is ready may have a cache that is minutes behind the store. Its watches then stay open, and bring nothing.
// So each round reads the store's version, and the feed is current once its log has come to that, by an event or by the round's bookmark.
// A version to which no apiserver's cache has come is not held against it. Before Kubernetes 1.31 a consistent read passes the cache by,
// so that of a quiet resource moves only with the store's notices of progress, which etcd sends every 10 minutes.
//
// A feed that is not current is in doubt. It sends no bookmark, and takes over no watch that is ahead of it.
// It is also behind if the store's version could be read, and round after round has missed it. It then takes over no watch at all.
const (
	// After its first miss a feed has time for a round at another apiserver, before it is behind.
	missPatience = briefRound + askTimeout
	// This long after its first miss, a feed gives up a log that only late apiservers can continue. That has its callers list again.
	logPatience = 20 * time.Second
	// This long after its first miss, it ends its watches.
	longestLag = 40 * time.Second
	// A feed that is only in doubt ends them after this long. No apiserver would serve them better, and all are likely overloaded,
	// so a shorter time would only add millions of reopenings to their work.
	longestDoubt = 5 * time.Minute
)

var (
	errUnproven = errors.New("the apiserver has not shown that its cache is current")
	errMissed   = errors.New("the apiserver's watch has not come to the store's version")
	errBehind   = errors.New("only apiservers that are behind the store have the events after the feed's version")
)

func lasted(since *atomic.Pointer[time.Time], length time.Duration) bool {
	began := since.Load()
	return began != nil && time.Since(*began) > length
}

func markFirst(since *atomic.Pointer[time.Time]) { since.CompareAndSwap(nil, new(time.Now())) }

// prove gives a round that began at a version its goal, and returns why the round must end. alone says that no other apiserver could take it.
// Since 1.31 an apiserver holds a consistent read until its cache has caught up, or for 3 s. That brings a quiet cache to the store's version, and shows a late one early.
func (f *Feed) prove(ctx context.Context, server apiserver, others []apiserver, from uint64, alone bool) error {
	began := time.Now()
	goal, failure := f.readGoal(ctx, server, others)
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case goal == 0:
		f.missedSince.Store(nil)
	case goal < from:
		return errWentBack
	default:
		f.aimAt(goal)
	}
	least := lately
	if alone {
		least = briefRound
	}
	if failure != nil && pause.For(ctx, least-time.Since(began)) {
		return errUnproven
	}
	<-ctx.Done()
	return ctx.Err()
}

// readGoal returns the store's version or 0, and why the round's own apiserver could not give it. Another is asked early enough to answer within a brief round.
func (f *Feed) readGoal(ctx context.Context, server apiserver, others []apiserver) (goal uint64, failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	second := make(chan uint64, 1)
	go func() {
		var version uint64 // which is 0 after a failure
		if len(others) > 0 && pause.For(ctx, briefRound-askTimeout) {
			version, _ = f.testCache(ctx, f.failed.choose(others))
		}
		second <- version
	}()
	goal, failure = f.testCache(ctx, server)
	if failure == nil || ctx.Err() != nil {
		return goal, failure
	}
	markFirst(&f.doubtedSince)
	return <-second, failure
}

// testCache reads the store's version, and notes whether the apiserver could give it in time.
func (f *Feed) testCache(ctx context.Context, server apiserver) (version uint64, err error) {
	version, err = f.storeVersion(ctx, server)
	if err != nil && ctx.Err() == nil {
		f.failed.note(server)
	}
	return version, err
}

func (f *Feed) aimAt(goal uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.goal = goal
	f.checkGoalLocked()
}

func (f *Feed) checkGoalLocked() {
	if f.goal != 0 && f.log.Version() >= f.goal {
		f.goal = 0
		f.markCurrent()
	}
}

func (f *Feed) markCurrent() {
	f.doubtedSince.Store(nil)
	f.missedSince.Store(nil)
}

// markUnknown is for a feed of which earlier rounds say nothing any more.
func (f *Feed) markUnknown() {
	markFirst(&f.doubtedSince)
	f.missedSince.Store(nil)
}

// judge takes how a round has ended, and returns that, or errMissed if it has had all its time and still missed its goal.
func (f *Feed) judge(ctx context.Context, server apiserver, servers []apiserver, end error) error {
	f.mu.Lock()
	missed := f.goal
	f.goal = 0
	f.mu.Unlock()
	switch {
	case missed == 0:
		return end
	case end == nil && (f.cachesAreBelow(ctx, servers, missed) || f.lacksCache(ctx, server)): // one with no cache sends no bookmarks, and its watch is the store's own
		f.markCurrent()
		return nil
	}
	markFirst(&f.missedSince)
	if end != nil && !errors.Is(end, context.DeadlineExceeded) {
		return end
	}
	markFirst(&f.doubtedSince)
	f.failed.note(server)
	return errMissed
}

// cachesAreBelow reports whether each apiserver says that its cache has yet to come to a version.
func (f *Feed) cachesAreBelow(ctx context.Context, servers []apiserver, version uint64) bool {
	return !slices.ContainsFunc(servers, func(server apiserver) bool {
		cached, err := f.cacheVersion(ctx, server)
		return err != nil || cached >= version
	})
}

func (f *Feed) isBehind() bool { return lasted(&f.missedSince, missPatience) }

// InDoubt reports whether the feed is not known to be current. It may take a watch over later that it does not take now.
func (f *Feed) InDoubt() bool {
	return (f.doubtedSince.Load() != nil || f.isBehind()) && !f.forbidden.Load()
}

// takes reports whether the feed is fit to take over a watch that has come to a version.
func (f *Feed) takes(after uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.takesLocked(after)
}

func (f *Feed) takesLocked(after uint64) bool {
	return f.log != nil && f.isOpen() && !f.isBehind() && (f.doubtedSince.Load() == nil || after <= f.log.Version())
}

// Outdated reports whether only apiservers that have lately been behind the store can go on from a version. A watch at one of those is open and silent.
func (f *Feed) Outdated(after uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return after < f.soundFloor && isRecent(&f.leftLateAt, avoidFor)
}

// doubtedTooLong reports that once in each longestDoubt.
func (f *Feed) doubtedTooLong() bool {
	since := f.doubtedSince.Load()
	return since != nil && time.Since(*since) > longestDoubt && f.doubtedSince.CompareAndSwap(since, new(time.Now()))
}
