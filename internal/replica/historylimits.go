package replica

import (
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/version"
)

const (
	// A flood fills its share in a few seconds. It may take spare memory for this much, so that a watch outlasts
	// its router's restart. Any longer would rule out lean snapshots.
	floodHistoryAge = leanHistoryAge * 4 / 5
	// Whatever makes this much history in that time is a flood.
	floodHistoryBytes = calmLogBytes * int64(floodHistoryAge/time.Second)

	leastHistoryAge = 2 * time.Second
)

// A shortage is what history is compacted for, if not for its age.
type shortage string

const (
	ofMemory shortage = "memory"
	ofDisk   shortage = "disk"
)

// A compactionPlan is the compaction that is due, if any.
type compactionPlan struct {
	due       atomic.Pointer[state.OwnCompaction]
	keepUntil atomic.Int64 // the time until which a late watcher needs history
	passOnAt  atomic.Int64 // when the peers should next hear of that
	requested historyRequest
}

// take returns a revision of 0 if none is due, or if it has been taken.
func (p *compactionPlan) take() state.OwnCompaction {
	due := p.due.Swap(nil)
	if due == nil || due.Revision == 0 {
		return state.OwnCompaction{}
	}
	return *due
}

// planCompaction notes how far history should be compacted, in case this replica leads, and bounds what it has not saved.
func (a *applier) planCompaction() {
	now := a.now()
	if now-a.checkedAt < compactEvery {
		return
	}
	a.checkedAt = now
	store := a.store.Load()
	store.LimitUnsaved(a.self.Shard.HistoryAge, a.historyMemory(store, true))
	plan := &a.compactTo
	if a.stripe != nil {
		plan = &a.stripe.compactTo
	}
	due, cutFor := a.compactionDue(store, now)
	if cutFor != "" {
		a.noteCut(cutFor, due.ForDisk && due.InMemory == 0, store.Stats())
	}
	plan.due.Store(&due)
}

// compactionDue also returns the shortage, if any, that brings the compaction forward.
func (c *core) compactionDue(store *state.Store, now time.Duration) (due state.OwnCompaction, cutFor shortage) {
	age, bytes, short := c.historyLimits(store, now)
	_, requested := c.compactTo.requested.bytes(now) // by a follower that serves nobody, so no client should pay for it
	forLists := short == ofDisk && (c.self.Shard.Class.Policy().HistoryTakesSpare || requested)
	// To keep more of a flood's history takes fresh memory, which slows it, and so waits for a need.
	forWatcher := int64(now) < c.compactTo.keepUntil.Load()
	due.ForDisk = forLists || forWatcher
	if saved := c.floodsSavedBytes(store); short == ofMemory && !forWatcher && 0 < saved && saved < bytes {
		due.ForDisk, due.InMemory, bytes = true, bytes, saved
	}
	due.Revision = store.CompactionDue(age, bytes)
	if due.Revision <= store.CompactionDue(c.self.Shard.HistoryAge, 0) {
		return state.OwnCompaction{Revision: due.Revision}, ""
	}
	return due, short
}

// floodsSavedBytes returns how much history a flood's snapshots should hold, or 0 if there is no such limit. They are saved every few
// seconds, to bound a replay, and would else be nine tenths history. See journal/a-floods-history-stays-in-memory.md.
//
// Stripes save far less often, and a restart in their ordering group would cost all of them what they have not saved. New stripes copy only what is saved.
func (c *core) floodsSavedBytes(store *state.Store) int64 {
	stats := store.Stats()
	if !c.self.Shard.Class.Policy().Floods || stats.Version < version.UnsavedHistory || stats.Edition.Stripes+stats.Planned.Stripes > 0 ||
		store.RetiredIn(floodHistoryAge) < floodHistoryBytes {
		return 0
	}
	return max(floodHistoryBytes, store.RetiredIn(leastHistoryAge), stats.LiveBytes/2)
}

// historyMemory returns the bytes that history may take of memory, or 0 if it need not be limited.
func (c *core) historyMemory(store *state.Store, takesSpare bool) (bytes int64) {
	if store.Orders() {
		return 0 // the keys that it may have dropped must not cost the stripes their history
	}
	const (
		freedWithin = 6 // seconds, from a write to the end of its compaction's grace
		// Short of a flood it may take it for the five minutes that Kubernetes' clients count on. A compaction for size leaves seven eighths.
		calmHistoryAge = 6 * time.Minute
	)
	stats := store.Stats()
	bytes = c.Share().HistoryBytes
	if spare := max(0, c.Share().BudgetBytes-stats.Used()); takesSpare {
		bytes += spare
	} else if latest := store.RetiredIn(floodHistoryAge); latest < floodHistoryBytes {
		bytes = min(bytes+spare, max(bytes, store.RetiredIn(calmHistoryAge)))
	} else if c.self.Shard.Class.Policy().Floods {
		bytes = min(bytes+spare, max(bytes, latest))
	}
	ceiling := c.historyCeiling(stats)
	return max(min(bytes, ceiling-ceiling/8, ceiling-freedWithin*store.RetiredIn(time.Second)), c.Share().HistoryBytes/8)
}

// historyLimits returns the age and size past which history should be compacted, and what sets them.
func (c *core) historyLimits(store *state.Store, now time.Duration) (age time.Duration, bytes int64, short shortage) {
	age, bytes = c.self.Shard.HistoryAge, c.historyMemory(store, c.self.Shard.Class.Policy().HistoryTakesSpare)
	disk := c.account.disks.shard()
	tight := disk.tight()
	if requested, ok := c.compactTo.requested.bytes(now); ok && requested < store.Stats().HistoryBytes && (!tight || requested < disk.history) {
		tight, disk.history = true, requested
	}
	switch {
	case !tight:
		return age, bytes, ofMemory
	case disk.history <= store.RetiredIn(2*leastHistoryAge) || disk.exhausted() || store.Orders():
		return max(min(age, store.Stats().HistoryAge*3/4), leastHistoryAge), bytes, ofDisk // so that the next snapshot can do without it
	case disk.history < bytes:
		return age, disk.history, ofDisk
	}
	return age, bytes, ofMemory
}

// noteCut counts a compaction that is due to a shortage, and logs one a minute. A flood is expected to fill its memory.
func (a *applier) noteCut(short shortage, staysInMemory bool, stats state.Stats) {
	a.metrics.historyCuts.WithLabelValues(string(short)).Inc()
	if now := a.now(); now >= a.tellOfCutAt && (short == ofDisk || !a.self.Shard.Class.Policy().Floods) {
		a.tellOfCutAt = now + time.Minute
		message := "history is being compacted early, so long lists and late watchers may have to begin again"
		if staysInMemory {
			message = "history is being compacted early on disk, so a replica that restarts cannot serve long lists and late watchers"
		}
		a.Log.Warn(message, "short_of", short, "history", stats.HistoryAge.Round(time.Second), "history_bytes", stats.HistoryBytes)
	}
}
