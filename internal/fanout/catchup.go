package fanout

import (
	"context"
	"slices"

	"keyspace/internal/shardapi"
	"keyspace/internal/shardclient"
)

const (
	// catchUpReaders is how many catch-up reads, of a page each, a hub has in flight.
	catchUpReaders = 2
	// maxRound is how many watchers one read serves. Its request names their
	// ranges exactly, so the replica scans once and sends only what they want.
	maxRound = 2048
)

// A loan is what one catch-up read found for one interest: a trail that is
// complete through a fixed revision, until its page is dropped.
type loan struct {
	trail
	through int64
	lost    int64 // as in changes
}

// holds reports whether the loan, which may be nil, can move a cursor that is at next.
func (l *loan) holds(next int64) bool { return l != nil && l.since <= next && next <= l.through }

// catchUp serves a round of lagging watchers with one read. It reports false if there are none.
func (h *Hub) catchUp(ctx context.Context) bool {
	r := h.beginRound()
	if len(r.watchers) == 0 {
		return false
	}
	h.readRound(ctx, r)
	return true
}

func (h *Hub) readRound(ctx context.Context, r round) {
	interests := make([]*interest, len(r.watchers))
	for i, w := range r.watchers {
		interests[i] = w.interest
	}
	c, loans := h.readLoans(ctx, interests, r.from, r.head)
	if c.tooLarge && len(loans) > 1 {
		// Only a watcher for which the revision is too large by itself may be ended.
		half := len(r.watchers) / 2
		h.readRound(ctx, round{r.watchers[:half], r.from, r.head})
		h.readRound(ctx, round{r.watchers[half:], r.from, r.head})
		return
	}
	wake(h.endRound(r, c, loans))
}

// readLoans reads one page of the changes to exactly these interests, from a replica that has
// reached minRevision. If the read fails, the loans hold nothing.
func (h *Hub) readLoans(ctx context.Context, interests []*interest, from, minRevision int64) (changes, map[*interest]*loan) {
	loans := make(map[*interest]*loan)
	request := shardapi.ChangesRequest{From: from}
	var spans []span
	var wanted index[*loan]
	for _, in := range interests {
		if loans[in] == nil {
			loans[in] = &loan{trail: trail{since: from}}
			request.PrevKV = request.PrevKV || in.name.prevKV
			spans = append(spans, in.name.span)
			wanted.insert(*in.name).value = loans[in]
		}
	}
	request.Ranges = coverOf(spans).ranges()
	c, _ := h.readChanges(ctx, shardclient.Read{MinRevision: minRevision, Bulk: true}, request)

	for _, l := range loans {
		l.through, l.lost = c.through, c.lost
	}
	var found []**loan
	for i, key := range c.keys {
		found = wanted.find(key, found[:0])
		for _, l := range found {
			(*l).extend(c.page, int32(i))
		}
	}
	return c, loans
}

// keepLentLocked takes in a page whose loans have gone to watchers.
func (h *Hub) keepLentLocked(p *page) {
	h.stats.CatchUpReads++
	h.stats.CatchUpBytes += int64(len(p.events))
	h.lent.add(p)
}

type round struct {
	watchers   []*watcher
	from, head int64
}

// beginRound takes the watchers that have waited longest, and starts at the
// least of their cursors. If that did nothing for the oldest last time, it starts
// at the oldest's, so that watchers far behind cannot starve it.
func (h *Hub) beginRound() round {
	h.mu.Lock()
	defer h.mu.Unlock()
	r := round{head: h.head}
	var later []*watcher
	seen := 0
	for ; seen < len(h.lagging) && len(r.watchers)+len(later) < maxRound; seen++ {
		switch w := h.lagging[seen]; {
		case w.place == closed:
		case len(r.watchers) == 0:
			r.watchers, r.from = append(r.watchers, w), w.next
		case h.passed && w.next < r.from:
			later = append(later, w)
		default:
			r.watchers, r.from = append(r.watchers, w), min(r.from, w.next)
		}
	}
	h.lagging = slices.Replace(h.lagging, 0, seen, later...)
	if len(h.lagging) > 0 {
		h.catchUpWork.send()
	}
	return r
}

// endRound returns the watchers that the read has served. The rest keep their place in the queue.
func (h *Hub) endRound(r round, c changes, loans map[*interest]*loan) (served []*watcher) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var unserved []*watcher
	for _, w := range r.watchers {
		switch {
		case w.place == closed:
		case w.next <= c.through || w.next < c.lost:
			w.place, w.loan = active, loans[w.interest]
			served = append(served, w)
		default:
			unserved = append(unserved, w)
		}
	}
	h.passed = r.watchers[0].place == lagging
	h.lagging = slices.Insert(h.lagging, 0, unserved...)
	if c.page != nil && len(served) > 0 {
		h.keepLentLocked(c.page)
	}
	return served
}
