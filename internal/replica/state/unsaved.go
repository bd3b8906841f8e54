package state

import (
	"sort"
	"time"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A shard whose disk is short compacts early, so that its snapshots fit. That is no reason to end a long list, or the watch
// that must follow it. So a store goes on serving that history from memory, as unsaved history, for as long as it would have with a larger disk.
// A flood is compacted early for its snapshots' sake too. Its leader then says how much memory history may take, or leaves that open while a watcher is late.
//
// Unsaved history is no part of the replicated state. No write sees it, no snapshot or hash has it, and a restored store has none.
// Any other compaction ends it, even one that fails because the revision is compacted already.
//
// Invariant: while there is unsaved history, every version from floor on is in memory. The floor never falls.

// An OwnCompaction is an OpCompact that a leader makes unasked.
type OwnCompaction struct {
	Revision int64
	ForDisk  bool  // so the history can still be served from memory
	InMemory int64 // with ForDisk, the bytes that all history may take there, or 0 for whatever is spare
}

const inMemoryField, forDiskField = 14, 15

// Body returns the command's.
func (c OwnCompaction) Body() []byte {
	body := etcdwire.AppendInt(etcdwire.AppendInt(nil, 1, c.Revision), inMemoryField, c.InMemory)
	return etcdwire.AppendInt(body, forDiskField, etcdwire.Flag(c.ForDisk))
}

// An unsavedSpan is the revisions from floor up to end. It is empty unless floor is less.
type unsavedSpan struct{ floor, end int64 }

// extend returns the floor, if there is unsaved history before a revision, and otherwise that revision.
func (u unsavedSpan) extend(revision int64) int64 {
	if u.floor < u.end {
		return min(u.floor, revision)
	}
	return revision
}

// oldestServed is the compaction revision as clients' reads see it.
func (p *position) oldestServed() int64 { return p.unsaved.extend(p.compacted) }

// oldestInGrace is oldestServed for the lists and watches that are under way. Nothing from it on may be freed.
func (p *position) oldestInGrace() int64 { return p.unsaved.extend(p.kept) }

// oldestForRequest is the oldest revision that a client's request may name.
func (x *execution) oldestForRequest() int64 {
	if x == &x.store.writer.run {
		return x.compacted
	}
	return x.oldestServed()
}

// serveUnsavedUntil notes that the compactions up to a revision, from the floor on, are for want of disk.
func (k *keys) serveUnsavedUntil(revision int64) {
	if revision > k.unsaved.end {
		k.dropUnsavedBefore(k.unsaved.extend(k.oldestHeld())) // which may have been freed
		k.unsaved.end = revision
	}
}

func (k *keys) dropUnsavedBefore(revision int64) {
	k.unsaved.floor = max(k.unsaved.floor, revision)
}

// noteCompaction must come before a compaction to the revision, or in place of one that is not needed.
func (k *keys) noteCompaction(revision int64, forDisk bool) {
	if !forDisk {
		k.dropUnsavedBefore(revision)
	} else if revision > k.compacted {
		k.serveUnsavedUntil(revision)
	}
}

// learnUnsaved has a stripe follow its ordering group, since a directive does not say what a compaction is for. An answer may be stale.
func (s *Store) learnUnsaved(d shardapi.Directives) {
	floor := d.Compacted - d.Unsaved
	if floor <= s.unsaved.floor && (d.Unsaved == 0 || d.Compacted <= s.unsaved.end) {
		return
	}
	_ = s.change(func() { // a closed store has none
		s.dropUnsavedBefore(floor)
		if d.Unsaved > 0 {
			s.serveUnsavedUntil(d.Compacted)
		}
	})
}

// keepCompactedPeriods takes those that a compaction has dropped from the timeline, and lets go of any that are no longer in memory.
func (k *keys) keepCompactedPeriods(dropped []period) {
	t := &k.compactedTimeline
	t.periods = append(t.periods[t.periodOf(k.oldestInGrace()):], dropped...)
}

// unsavedPeriods returns the periods that end after the floor, and no later than the saved history begins.
func (k *keys) unsavedPeriods() []period {
	t := &k.compactedTimeline
	first, end := t.periodOf(k.oldestInGrace()+1), t.periodOf(k.kept+1)
	return t.periods[first:end]
}

// measureUnsaved returns the bytes of unsaved history, and the age of the oldest history of either kind.
func (k *keys) measureUnsaved() (bytes int64, servedAge time.Duration) {
	periods := k.unsavedPeriods()
	if len(periods) == 0 {
		return 0, k.timeline.age(k.clock)
	}
	return min(periods[len(periods)-1].retiredTo-periods[0].retiredTo, k.db.HistoryBytes), k.clock - periods[0].from
}

// limitUnsaved raises the floor until no history is older than maxAge, and all of it takes no more than maxBytes, unless that is 0.
func (k *keys) limitUnsaved(maxAge time.Duration, maxBytes int64) {
	if k.unsaved.floor >= k.unsaved.end {
		return
	}
	withinLimits := func(p period) bool {
		return k.clock-p.to < maxAge && (maxBytes == 0 || k.timeline.retired-p.retiredFrom <= maxBytes)
	}
	periods, saved := k.compactedTimeline.periods, k.timeline.periods
	beyond := sort.Search(len(periods), func(i int) bool { return withinLimits(periods[i]) })
	if len(saved) > 0 && !withinLimits(saved[0]) { // which has the compaction revision
		k.dropUnsavedBefore(k.compacted)
	} else if beyond > 0 {
		k.dropUnsavedBefore(periods[beyond-1].revision)
	}
}

// LimitUnsaved lets go of the unsaved history that CompactionDue would, with those limits. It must be called between calls of Apply.
func (s *Store) LimitUnsaved(maxAge time.Duration, maxHistoryBytes int64) {
	if s.unsaved.floor < s.unsaved.end {
		_ = s.change(func() { s.limitUnsaved(maxAge, maxHistoryBytes) }) // a closed store has none
	}
}
