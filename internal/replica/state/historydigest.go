package state

import "math"

// A HistoryDigest sums up the changes of a stretch of revisions, in order, each with the version that it replaced.
// It is made of the versions' own checksums when it is asked for, so a write does nothing for it.
type HistoryDigest struct {
	From, Through int64
	Sum           uint64
}

// mostDigestedChanges is more than a store can apply in a second, so one digest a second keeps up with any load.
const mostDigestedChanges = 1 << 20

// DigestHistory returns the digest of the next stretch after a revision, leaving out what is compacted. It reports false if there is none.
func (s *Store) DigestHistory(after int64) (d HistoryDigest, ok bool) {
	x, loading := s.beginDetachedRead(nil)
	defer x.endRead()
	d.From = max(after, x.compacted, x.oldestHeld(), 0) + 1
	if s.closed || loading || d.From > x.revision {
		return d, false
	}
	d.Sum, d.Through = x.reader.Digest(d.From, x.revision, mostDigestedChanges)
	return d, !s.closed
}

// ContradictsHistory reports whether the store holds all of a digest's stretch, and has other changes there.
func (s *Store) ContradictsHistory(other HistoryDigest) bool {
	x, loading := s.beginDetachedRead(nil)
	defer x.endRead()
	if s.closed || loading || other.From <= x.oldestHeld() || other.Through > x.revision {
		return false
	}
	sum, _ := x.reader.Digest(other.From, other.Through, math.MaxInt64)
	return !s.closed && sum != other.Sum
}
