package fanout

import (
	"context"
	"time"

	"example.com/keyspace.git/internal/wire/pause"
)

// On a striped shard a write that changes nothing still takes a revision, which no event tells of. A cache that
// must reach the shard's revision before it answers, as kube-apiserver's does, would wait for its next progress request.
// So when the feed passes such a gap, the watches of ranges that ask for progress notices get one at once.
//
// Only those that have had the feed's last event, or a notice since, are told. The others
// would not have been level with a plain shard either. To a feed of some ranges, a change elsewhere looks like a gap too.

// After each round the hub rests for gapPause, and more for each watcher that it looked at or told.
// However many watchers there are, the notices then take a small part of a core.
const gapPause, pausePerCandidate, pausePerNotice = 2 * time.Millisecond, time.Microsecond, 100 * time.Microsecond

// gaps is guarded by Hub.mu, apart from work.
type gaps struct {
	candidates map[*watcher]struct{} // nil unless the shard can have gaps
	lastEvent  int64                 // the revision of the feed's last
	work       signal
}

func (g *gaps) add(w *watcher) {
	if name := w.interest.name; g.candidates != nil && w.notify && name.end != name.start+"\x00" {
		g.candidates[w] = struct{}{}
	}
}

// notePage takes a page that has moved the feed's head.
func (g *gaps) notePage(p *page, head int64) {
	if n := len(p.marks); n > 0 {
		g.lastEvent = p.marks[n-1].revision
	}
	if head > g.lastEvent && len(g.candidates) > 0 {
		g.work.send()
	}
}

// tellOfGap makes one round. It always reports false, since each new gap brings its own signal.
func (h *Hub) tellOfGap(ctx context.Context) bool {
	woken, candidates := h.oweNotices()
	wake(woken, serveFor)
	pause.For(ctx, gapPause+time.Duration(candidates)*pausePerCandidate+time.Duration(len(woken))*pausePerNotice)
	return false
}

// oweNotices returns the watchers that it has made active, and how many it looked at.
func (h *Hub) oweNotices() (woken []*watcher, candidates int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.head <= h.gaps.lastEvent { // an event has come since
		return nil, 0
	}
	for w := range h.gaps.candidates {
		switch {
		case w.place == active: // it may be about to take that event
			w.owedNotice = true
		case w.place == parked && w.next > h.gaps.lastEvent:
			w.interest.unpark(w)
			w.owedNotice = true
			woken = append(woken, w)
		}
	}
	return woken, len(h.gaps.candidates)
}
