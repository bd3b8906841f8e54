package state

import (
	"cmp"
	"slices"

	"example.com/keyspace.git/internal/replica/state/mvcc"
)

// A Digest sums up the live keys at a revision. It is kept current with each write, and a restored store
// works it out from what it has loaded, so replicas can compare it at no cost.
type Digest struct {
	Revision int64
	Sum      uint64
}

// digestsKept is a tenth of a second of a flood, which is further than a sound follower lags.
const digestsKept = 16 << 10

// digests are the present sum, and those of the latest revisions in which it changed.
type digests struct {
	sum          uint64
	older, newer []Digest
}

func (d *digests) note(old, now *mvcc.Version) { d.sum += now.Hash() - old.Hash() }

func (d *digests) record(revision int64) {
	if len(d.newer) == digestsKept {
		d.older, d.newer = d.newer, d.older[:0]
	}
	d.newer = append(d.newer, Digest{revision, d.sum})
}

// Contradicts reports whether the store is known to have had other live keys at a digest's revision.
func (s *Store) Contradicts(other Digest) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if other.Revision > s.revision {
		return false
	}
	for _, kept := range [][]Digest{s.digests.newer, s.digests.older} {
		if after, _ := slices.BinarySearchFunc(kept, other.Revision+1, func(d Digest, revision int64) int { return cmp.Compare(d.Revision, revision) }); after > 0 {
			return kept[after-1].Sum != other.Sum
		}
	}
	return false
}
