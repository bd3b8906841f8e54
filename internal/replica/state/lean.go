package state

import "errors"

// A busy shard's state is mostly history, which is compacted within seconds of being saved. A lean
// snapshot leaves it out, so its cost follows the keys and not the rate of writes.
//
// A store restored from one is incomplete: it answers no reads until the entries that follow have let go of the
// history that it lacks. It is then the same as any other store, provided that none of those entries needed that
// history. So a lean snapshot may be kept only once the store that it was taken from has shown both: see Usable.

// ErrHistoryNeeded is returned for a lean snapshot after which a write has named a past revision.
var ErrHistoryNeeded = errors.New("a write has read history that the snapshot lacks")

// LeanSnapshot is Snapshot without the history.
func (s *Store) LeanSnapshot() *Snapshot { return s.snapshotFrom(s.revision) }

// CompactedSnapshot is Snapshot without the history that is compacted, and still in its grace. No entry can
// need that, so it is usable at once. A store that is restored from it is incomplete until the grace ends.
func (s *Store) CompactedSnapshot() *Snapshot {
	p := s.snapshotFrom(max(s.oldestHeld(), s.compacted))
	p.sure = true
	return p
}

// Usable reports whether a store that is restored from the snapshot is sure to be complete by the time
// that it has applied what this one has, or a grace has ended. It fails if that will never be so. It may be called after Close.
func (p *Snapshot) Usable() (bool, error) {
	if !p.incomplete() || p.sure {
		return true, nil
	}
	h := hold{store: p.store}
	now := h.takeDetached()
	defer h.release()
	switch {
	case p.store.closed:
		return false, ErrClosed
	case now.pastReads != p.pastReads:
		return false, ErrHistoryNeeded
	}
	return now.kept >= p.heldFrom, nil
}

// oldestHeld returns the revision from which the store has history.
func (p *position) oldestHeld() int64 { return max(p.kept, p.heldFrom) }

func (p *position) incomplete() bool { return p.kept < p.heldFrom }

// notePastReads counts a write if what it does may depend on history.
func (x *execution) notePastReads() {
	for i := range x.request.Ops {
		if x.request.Ops[i].Revision > 0 {
			x.store.pastReads++
		}
	}
}
