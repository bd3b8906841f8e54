package history

import (
	"cmp"
	"slices"
	"sort"
	"strings"
)

// checkWatch requires a watch to be an unbroken stretch of the log from its
// first revision, in which no revision is split between responses.
func (c *checker) checkWatch(n int, w Watch) {
	log := c.coveredBy(w)
	next := sort.Search(len(log), func(i int) bool { return log[i].Revision >= w.From })
	through := w.From - 1 // all changes up to here have been delivered, or said to be
	var last Event
	for _, e := range w.Events {
		switch {
		case e.Key == "" && next < len(log) && log[next].Revision <= e.Revision:
			c.broken(Watched, "watch %d reports progress to %d before %+v", n, e.Revision, log[next])
			return
		case e.Key == "" && w.Asked != 0 && e.Revision < c.seenBefore(w.Asked):
			c.broken(Watched, "watch %d is told of progress to %d, though %d had been seen when it asked", n, e.Revision, c.seenBefore(w.Asked))
			return
		case e.Key == "":
			through = max(through, e.Revision)
			continue
		case e.Revision > c.End:
			continue // the log may end before it
		case next == len(log) || e.Version != log[next].Version:
			c.broken(Watched, "watch %d from %d delivers %+v where the log has %+v", n, w.From, e, log[next:min(next+1, len(log))])
			return
		case w.Key == "" && e.Previous != log[next].Previous && (e.Revision != w.From || e.Previous != Version{}): // as in etcd, a compaction at From drops it
			c.broken(Watched, "watch %d from %d delivers %+v after %+v", n, w.From, e, log[next].Previous)
		case e.Revision == last.Revision && e.Response != last.Response:
			c.broken(Watched, "watch %d splits revision %d", n, e.Revision)
		}
		next, through, last = next+1, e.Revision, e
	}
	switch {
	case w.Error != "":
		c.broken(Watched, "watch %d ends with %s", n, w.Error)
	case w.Whole && last.Revision < c.End:
		c.broken(Watched, "watch %d stops at revision %d of %d (compacted at %d)", n, last.Revision, c.End, w.Compacted)
	case w.Compacted != 0 && w.Compacted <= through:
		c.broken(Watched, "watch %d had reached %d, and is ended by a compaction at %d", n, through, w.Compacted)
	}
	if w.Created != 0 {
		c.checkStart(n, w)
	}
	for _, compaction := range c.Compactions {
		if compaction.Returned < w.Opened && w.From < compaction.Revision && last.Key != "" {
			c.broken(Watched, "watch %d from %d is not told of %+v", n, w.From, compaction)
			return
		}
	}
}

func (c *checker) coveredBy(w Watch) []Event {
	if w.Key == "" {
		return c.log
	}
	if !strings.HasSuffix(w.Key, "/") {
		return c.byKey[w.Key]
	}
	var log []Event
	for _, key := range c.under(w.Key) {
		log = append(log, c.byKey[key]...)
	}
	slices.SortStableFunc(log, func(a, b Event) int { return cmp.Compare(a.Revision, b.Revision) })
	return log
}

// checkStart requires a watch that named no revision to begin at a moment between its request and its creation.
func (c *checker) checkStart(n int, w Watch) {
	if known := c.seenBefore(w.Opened); w.From <= known {
		c.broken(Watched, "watch %d of the present begins at %d, though %d had been seen", n, w.From, known)
	}
	for _, op := range c.Ops {
		if op.Wrote && op.Sent > w.Created && op.Revision < w.From {
			c.broken(Watched, "watch %d of the present begins at %d, after the later %+v", n, w.From, op)
			return
		}
	}
}
