package replica

import (
	"time"

	"example.com/keyspace.git/internal/replica/state"
)

// A shortage is what history is compacted for, if not for its age.
type shortage string

const (
	ofMemory shortage = "memory"
	ofDisk   shortage = "disk"
)

// historyLimits returns the age and size past which history should be compacted, and what sets them.
func (c *core) historyLimits(store *state.Store) (age time.Duration, bytes int64, short shortage) {
	const (
		freedWithin = 6 // seconds, from a write to the end of its compaction's grace
		leastAge    = 2 * time.Second
		// A flood fills its share in a few seconds. It may take spare memory for this much, so that a watch outlasts
		// its router's restart. Any longer would rule out lean snapshots.
		floodHistoryAge = leanHistoryAge * 4 / 5
		// Short of a flood it may take it for the five minutes that Kubernetes' clients count on. A compaction for size leaves seven eighths.
		calmHistoryAge = 6 * time.Minute
	)
	stats := store.Stats()
	age, bytes = c.self.Shard.HistoryAge, c.Share().HistoryBytes
	if spare := max(0, c.Share().BudgetBytes-stats.Used()); c.self.Shard.Class.Policy().HistoryTakesSpare {
		bytes += spare
	} else if latest := store.RetiredIn(floodHistoryAge); latest < calmLogBytes*int64(floodHistoryAge/time.Second) {
		bytes = min(bytes+spare, max(bytes, store.RetiredIn(calmHistoryAge)))
	} else if c.self.Shard.Class.Policy().Floods {
		bytes = min(bytes+spare, max(bytes, latest))
	}
	ceiling := c.historyCeiling(stats)
	bytes = max(min(bytes, ceiling-ceiling/8, ceiling-freedWithin*store.RetiredIn(time.Second)), c.Share().HistoryBytes/8)
	if store.Orders() {
		bytes = 0 // the keys that it may have dropped must not cost the stripes their history
	}
	switch disk := c.account.disks.shard(); {
	case !disk.tight():
		return age, bytes, ofMemory
	case disk.history <= store.RetiredIn(2*leastAge) || disk.exhausted() || store.Orders():
		return max(min(age, stats.HistoryAge*3/4), leastAge), bytes, ofDisk // so that the next snapshot can do without it
	case disk.history < bytes:
		return age, disk.history, ofDisk
	}
	return age, bytes, ofMemory
}

// noteCut counts a compaction that is due to a shortage, and logs one a minute. A flood is expected to fill its memory.
func (a *applier) noteCut(short shortage, stats state.Stats) {
	a.metrics.historyCuts.WithLabelValues(string(short)).Inc()
	if now := a.now(); now >= a.tellOfCutAt && (short == ofDisk || !a.self.Shard.Class.Policy().Floods) {
		a.tellOfCutAt = now + time.Minute
		a.Log.Warn("history is being compacted early, so long lists and late watchers may have to begin again",
			"short_of", short, "history", stats.HistoryAge.Round(time.Second), "history_bytes", stats.HistoryBytes)
	}
}
