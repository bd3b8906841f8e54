package replica

import (
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/replica/state"
)

// A shortage is what history is compacted for, if not for its age.
type shortage string

const (
	ofMemory shortage = "memory"
	ofDisk   shortage = "disk"
)

// A compactionPlan is the compaction that is due, if any.
type compactionPlan struct {
	due       atomic.Pointer[dueCompaction]
	keepUntil atomic.Int64 // the time until which a late watcher needs history
}

// keepHistory takes a router's word that a watcher is late. That lasts through a starved client's pauses.
func (c *core) keepHistory() {
	const lasts = 30 * time.Second
	now := c.now()
	if c.compactTo.keepUntil.Swap(int64(now+lasts)) < int64(now) {
		c.Log.Info("a watcher is late, so history may take the memory that the keys leave")
	}
}

type dueCompaction struct {
	revision int64
	forDisk  bool // so the history can still be served from memory
}

// take returns 0 if none is due, or if it has been taken.
func (p *compactionPlan) take() (revision int64, forDisk bool) {
	due := p.due.Swap(nil)
	if due == nil || due.revision == 0 {
		return 0, false
	}
	return due.revision, due.forDisk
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
	age, bytes, short := a.historyLimits(store)
	due := dueCompaction{revision: store.CompactionDue(age, bytes)}
	if due.revision > store.CompactionDue(a.self.Shard.HistoryAge, 0) {
		forLists := short == ofDisk && a.self.Shard.Class.Policy().HistoryTakesSpare
		// A flood's history is cut so that its snapshots can be lean. Keeping more takes fresh memory, which slows it, and so waits for a need.
		forWatcher := int64(now) < a.compactTo.keepUntil.Load()
		due.forDisk = forLists || forWatcher
		a.noteCut(short, due.forDisk, store.Stats())
	}
	plan.due.Store(&due)
}

// historyMemory returns the bytes that history may take of memory, or 0 if it need not be limited.
func (c *core) historyMemory(store *state.Store, takesSpare bool) (bytes int64) {
	if store.Orders() {
		return 0 // the keys that it may have dropped must not cost the stripes their history
	}
	const (
		freedWithin = 6 // seconds, from a write to the end of its compaction's grace
		// A flood fills its share in a few seconds. It may take spare memory for this much, so that a watch outlasts
		// its router's restart. Any longer would rule out lean snapshots.
		floodHistoryAge = leanHistoryAge * 4 / 5
		// Short of a flood it may take it for the five minutes that Kubernetes' clients count on. A compaction for size leaves seven eighths.
		calmHistoryAge = 6 * time.Minute
	)
	stats := store.Stats()
	bytes = c.Share().HistoryBytes
	if spare := max(0, c.Share().BudgetBytes-stats.Used()); takesSpare {
		bytes += spare
	} else if latest := store.RetiredIn(floodHistoryAge); latest < calmLogBytes*int64(floodHistoryAge/time.Second) {
		bytes = min(bytes+spare, max(bytes, store.RetiredIn(calmHistoryAge)))
	} else if c.self.Shard.Class.Policy().Floods {
		bytes = min(bytes+spare, max(bytes, latest))
	}
	ceiling := c.historyCeiling(stats)
	return max(min(bytes, ceiling-ceiling/8, ceiling-freedWithin*store.RetiredIn(time.Second)), c.Share().HistoryBytes/8)
}

// historyLimits returns the age and size past which history should be compacted, and what sets them.
func (c *core) historyLimits(store *state.Store) (age time.Duration, bytes int64, short shortage) {
	const leastAge = 2 * time.Second
	age, bytes = c.self.Shard.HistoryAge, c.historyMemory(store, c.self.Shard.Class.Policy().HistoryTakesSpare)
	switch disk := c.account.disks.shard(); {
	case !disk.tight():
		return age, bytes, ofMemory
	case disk.history <= store.RetiredIn(2*leastAge) || disk.exhausted() || store.Orders():
		return max(min(age, store.Stats().HistoryAge*3/4), leastAge), bytes, ofDisk // so that the next snapshot can do without it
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
