package fanout

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/pause"
)

// The feed is one stream, so a flood that makes it late makes every watcher
// late, and one that outruns the shard's history would end them all. While it
// is late, the quiet interests are therefore also read by themselves, up to the
// present. Their watchers' cursors pass head, as those of a future start do, and
// the feed finds nothing owed when it comes. A read that fails changes nothing.

const (
	// maxOvertakers interests share a read. That few let a replica use its index, and pass over the flood.
	maxOvertakers = 1024
	overtakePause = 100 * time.Millisecond
	// If a pass reads maxPassBytes or half a page, its busiest interests are marked loud and left to the feed.
	// The others, which together had at most one part in quietShare of the bytes, stay quiet.
	maxPassBytes = 512 << 10
	quietShare   = 8
)

func (h *Hub) feedIsLateLocked() bool { return h.head < h.due && h.interests.size > 0 }

// overtake makes passes over the quiet interests until the feed is on time. All are quiet at first.
func (h *Hub) overtake(ctx context.Context) bool {
	for loud := map[*interest]bool{}; ; {
		quiet, late := h.quietInterests(loud)
		if !late {
			return false
		}
		for _, in := range loudest(h.pass(ctx, quiet), min(maxPassBytes, h.pageBytes(maxOvertakers)/2)) {
			loud[in.interest] = true
		}
		if !pause.For(ctx, overtakePause) {
			return false
		}
	}
}

// quietInterests returns those that have a parked watcher and are not loud. It rids loud of any that have gone.
func (h *Hub) quietInterests(loud map[*interest]bool) (quiet []*interest, late bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.feedIsLateLocked() {
		return nil, false
	}
	maps.DeleteFunc(loud, func(in *interest, _ bool) bool { return len(in.watchers) == 0 })
	for in := range h.interests.all() {
		if in.parked > 0 && !loud[in] {
			quiet = append(quiet, in)
		}
	}
	return quiet, true
}

// A load is the bytes of events that a pass read for an interest.
type load struct {
	interest *interest
	bytes    int
}

func (h *Hub) pass(ctx context.Context, interests []*interest) (loads []load) {
	for group := range slices.Chunk(interests, maxOvertakers) {
		from, due := h.earliestParked(group)
		if from == math.MaxInt64 || ctx.Err() != nil {
			continue
		}
		c, loans := h.readLoans(ctx, group, from, due)
		for in, l := range loans {
			if len(l.runs) > 0 {
				loads = append(loads, load{in, l.size()})
			}
		}
		wake(h.lendToParked(c, loans), 0)
	}
	return loads
}

// loudest returns the loads that are to be left to the feed, which are none if all total less than limit.
func loudest(loads []load, limit int) []load {
	total := 0
	for _, l := range loads {
		total += l.bytes
	}
	if total < limit {
		return nil
	}
	slices.SortFunc(loads, func(a, b load) int { return cmp.Compare(a.bytes, b.bytes) })
	for allowed := total / quietShare; loads[0].bytes <= allowed; loads = loads[1:] {
		allowed -= loads[0].bytes
	}
	return loads
}

// earliestParked returns the first revision owed to any of the interests' parked watchers, or math.MaxInt64, and Hub.due.
func (h *Hub) earliestParked(interests []*interest) (from, due int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	from = math.MaxInt64
	for _, in := range interests {
		for _, w := range in.watchers[:in.parked] {
			from = min(from, max(w.next, h.head+1))
		}
	}
	return from, h.due
}

// lendToParked moves each parked watcher over its loan, or returns it to be woken if the loan has events.
func (h *Hub) lendToParked(c changes, loans map[*interest]*loan) (woken []*watcher) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for in, l := range loans {
		for _, w := range slices.Backward(in.watchers[:in.parked]) { // unpark moves only the last
			if w.next = max(w.next, h.head+1); l.holds(w.next) && l.lend(w) {
				in.unpark(w)
				woken = append(woken, w)
			}
		}
	}
	if c.page != nil {
		h.stats.OvertakeBytes += int64(len(c.page.events))
	}
	if len(woken) > 0 {
		h.lent.add(c.page)
	}
	return woken
}
