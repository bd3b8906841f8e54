package fanout

import "slices"

// An interest is deserted when history has overflowed before any of its watchers reached its trail, as after a long list.
// The feed would then bring every change only to drop it, and catch-up, which gives way on a link, might never gain on it.
// So the feed leaves the interest out until a watcher is near. Each page skips it, which is safe for any interest.

// desertLocked looks among the interests that the oldest page has events for.
func (h *Hub) desertLocked() {
	if !h.recent.overflowed || len(h.recent.pages) == 0 {
		return
	}
	h.recent.overflowed = false
	for _, t := range h.recent.pages[0].trails {
		in := t.of
		if len(in.watchers) > 0 && in.parked == 0 && !in.deserted && !slices.ContainsFunc(in.watchers, func(w *watcher) bool { return w.next >= t.since || h.isNearLocked(w) }) {
			in.deserted, h.deserted[in], h.feed.loose = true, struct{}{}, true
		}
	}
}

func (h *Hub) isNearLocked(w *watcher) bool { return w.next > min(h.head, h.due) }

// rejoinLocked has the feed take up a deserted interest again, if this watcher of it is near.
func (h *Hub) rejoinLocked(w *watcher) {
	if in := w.interest; in.deserted && h.isNearLocked(w) {
		in.deserted = false
		delete(h.deserted, in)
		h.coverLocked(in)
	}
}
