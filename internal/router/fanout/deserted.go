package fanout

import (
	"slices"

	"example.com/keyspace.git/internal/wire/held"
)

// An interest is deserted when history has overflowed before any of its watchers reached its trail, as after a long list.
// The feed would then bring every change only to drop it, and catch-up, which gives way on a link, might never gain on it.
// So the feed leaves the interest out until a watcher is near. Each page skips it, which is safe for any interest.

// A chase is the catch-up of a deserted interest, which is worth holding values for as a feed is.
type chase struct {
	values *held.Fed
	next   int64 // the revision after its last read
}

// desertLocked looks among the interests that the oldest page has events for.
func (h *Hub) desertLocked() {
	if !h.recent.overflowed || len(h.recent.pages) == 0 {
		return
	}
	h.recent.overflowed = false
	for _, t := range h.recent.pages[0].trails {
		in := t.of
		if len(in.watchers) > 0 && in.parked == 0 && !in.deserted && !slices.ContainsFunc(in.watchers, func(w *watcher) bool { return w.next >= t.since || h.isNearLocked(w) }) {
			in.deserted, h.chases[in], h.feed.loose = true, &chase{}, true
		}
	}
}

func (h *Hub) isNearLocked(w *watcher) bool { return w.next > min(h.head, h.due) }

// rejoinLocked has the feed take up a deserted interest again, if this watcher of it is near.
func (h *Hub) rejoinLocked(w *watcher) {
	if in := w.interest; in.deserted && h.isNearLocked(w) {
		in.deserted = false
		delete(h.chases, in)
		h.coverLocked(in)
	}
}

// beginChase returns the values that a read for one interest may refer to, or nil.
func (h *Hub) beginChase(in *interest, from int64) *held.Fed {
	h.mu.Lock()
	defer h.mu.Unlock()
	c := h.chases[in]
	if c == nil {
		return nil
	}
	if c.next != from {
		c.values = held.NewFed(h.options.HistoryBytes / 2 / int64(len(h.chases)))
	}
	return c.values
}

func (h *Hub) endChase(in *interest, values *held.Fed, through int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if c := h.chases[in]; c != nil && c.values == values {
		c.next = through + 1
	}
}
