package replica

import (
	"errors"

	"example.com/keyspace.git/internal/replica/state"
)

// A follower that has leapt may have missed more log than its disk can hold. It then replaces what it has fetched by snapshots as it goes.

func (o *opening) hasGap() bool { return o.log.Gap().After != 0 }

// shrink replaces the log with a snapshot, if that is smaller.
func (s *saver) shrink() error {
	// With no new entries, no compaction's grace would end.
	err := s.replaceFiles((*state.Store).CompactedSnapshot, s.log.SaveSnapshotToFree)
	if s.hasGap() {
		return errors.Join(err, s.log.Repack()) // an earlier snapshot may have left something to free
	}
	return err
}

// shrinkDue reports whether shrink would free enough.
func (s *saver) shrinkDue() bool {
	if !s.hasGap() {
		return s.snapshotDue()
	}
	room, kept := s.gauge.measure()
	return room.tight() && s.log.Sizes().Total > s.gapWorthShrinking(kept)
}

// gapWorthShrinking is worthShrinking for a log with a gap. No snapshot frees the entries after that.
func (o *opening) gapWorthShrinking(snapshotBytes int64) int64 {
	return max(worthShrinking(snapshotBytes), o.log.Sizes().Snapshot+spareLogBytes) + o.log.BytesAfterGap()
}
