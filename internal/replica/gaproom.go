package replica

import (
	"errors"
	"math"

	"example.com/keyspace.git/internal/replica/state"
)

// A follower that has leapt may have missed more log than its disk can hold. It then replaces what it has fetched by snapshots as it goes.

func (o *opening) hasGap() bool { return o.log.Gap().After != 0 }

// shrink replaces the log with a snapshot, if that is smaller.
func (s *saver) shrink() error {
	// With no new entries, no compaction's grace would end.
	if err := s.replaceFiles((*state.Store).CompactedSnapshot, s.log.SaveSnapshotToFree); err != nil || !s.hasGap() {
		return err
	}
	// The entries after the gap lie among those that filled it, and would keep all their segments.
	free, _ := s.files.Free(s.DataDir) // on an error, assume that nothing is free
	return errors.Join(s.log.Rewrite(min(free, s.log.Sizes().Total)/2), s.log.Truncate(math.MaxUint64))
}

// gapCrowdsDisk reports whether it is time to shrink a log that has a gap.
func (s *saver) gapCrowdsDisk() bool {
	if !s.hasGap() || s.store.Load().Stats().Incomplete {
		return false
	}
	room, _ := s.gauge.measure()
	return room.tight() && s.snapshotDue()
}
