package mvcc

// Digest sums up the changes from revision from through revision last, in order, each with the version that it replaced.
// After so many changes it ends with the revision that it is in. It returns the last revision that it has covered.
//
// It reads only the checksums in the versions' headers. The revision before from must not be before Reclaim's horizon. The Reader may end detached.
func (r *Reader) Digest(from, last, mostChanges int64) (sum uint64, through int64) {
	const odd = 0x9e3779b97f4a7c15
	r.detach()
	start, end := r.history.positionOf(from), r.history.positionOf(last+1)
	if end-start > mostChanges {
		last = r.history.logged(start + mostChanges - 1).Mod
		end = r.history.positionOf(last + 1)
	}
	for p := start; p < end && r.proceed(); p += AheadKeys {
		r.detach()
		var room [AheadKeys]*Version
		h, changes := r.history, room[:min(AheadKeys, end-p)]
		for i := range changes {
			changes[i] = h.logged(p + int64(i))
			fetch(changes[i])
		}
		for _, v := range changes {
			if v.prev != 0 {
				h.versions.fetchHeader(v.prev)
			}
		}
		for _, v := range changes {
			sum = (sum ^ sum>>32 ^ v.checksums()) * odd
			if old := h.versions.at(v.prev); old != nil && !old.Deleted() { // a deletion may have been freed
				sum += old.checksums()
			}
		}
		r.work += AheadKeys * visitCost
	}
	return sum, last
}

func (v *Version) checksums() uint64 { return uint64(v.sums.key)<<32 | uint64(v.sums.value) }
