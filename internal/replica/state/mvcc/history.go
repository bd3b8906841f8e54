package mvcc

import "sort"

// A History is the part of a DB that can be read without the index: the versions and the log.
//
// A write only adds to it. Of an existing version, a write changes link, seat and the
// flags, which no Reader of a History uses. Only Reclaim frees, moves or unchains.
// So a frozen History may be read beside writes, until the next Reclaim.
type History struct {
	versions versions
	log      changeLog
}

// Frozen returns the History as it is now.
func (h *History) Frozen() History {
	return History{
		versions: versions{Arena: h.versions.Frozen()},
		log:      changeLog{memory: h.log.memory.Frozen(), chunks: h.log.chunks, first: h.log.first, end: h.log.end},
	}
}

func (h *History) logged(position int64) *Version { return h.versions.at(*h.log.slot(position)) }

// positionOf returns the position of the first version at or after a revision.
func (h *History) positionOf(revision int64) int64 {
	// Most callers want a recent revision, so widen the search from the end.
	span := int64(1)
	for span < h.log.end-h.log.first && h.logged(h.log.end-span).Mod >= revision {
		span *= 8
	}
	from := max(h.log.first, h.log.end-span)
	return from + int64(sort.Search(int(h.log.end-from), func(i int) bool {
		return h.logged(from+int64(i)).Mod >= revision
	}))
}

func (h *History) hidden(v *Version, view View) bool {
	return v.Mod > view.revision || view.partial && v.Mod == view.revision && h.log.widen(v.position) >= view.end
}

// before returns the version that v replaced, unless compaction lets Reclaim free it.
func (h *History) before(v *Version, compacted int64) *Version {
	if old := h.versions.at(v.prev); old != nil && (v.Mod > compacted || old.Mod >= compacted) {
		return old
	}
	return nil
}
