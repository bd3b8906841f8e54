package fanout

import (
	"cmp"
	"context"
	"maps"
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
	// A burst looks like a flood, so after each hearingPause some loud interests get a read of their own, which judges them again.
	// Each waits for one part in waitShare of the time that it has been loud, so a lasting flood is seldom read twice.
	hearingPause = 500 * time.Millisecond
	waitShare    = 4
)

func (h *Hub) feedIsLateLocked() bool { return h.head < h.due && h.interests.size > 0 }

// A loudness says since when an interest has been loud, and when it may next be heard.
type loudness struct{ since, hearing time.Time }

// overtake makes passes over the quiet interests until the feed is on time. All are quiet at first.
func (h *Hub) overtake(ctx context.Context) bool {
	for loud, heardAt := map[*interest]loudness{}, time.Now(); ; {
		quiet, marked, late := h.parkedInterests(loud)
		if !late {
			return false
		}
		h.judge(h.pass(ctx, quiet), loud)
		raise(overtook, h.takeAwaitingPass())
		if len(marked) > 0 && time.Since(heardAt) >= hearingPause {
			slices.SortFunc(marked, func(a, b *interest) int { return loud[a].hearing.Compare(loud[b].hearing) })
			h.judge(h.pass(ctx, marked[:min(len(marked), maxOvertakers)]), loud)
			heardAt = time.Now()
		}
		if !pause.For(ctx, overtakePause) {
			return false
		}
	}
}

// awaitPass has s alarmed after the next pass.
func (h *Hub) awaitPass(s *stream) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.needPass[s] = struct{}{}
}

// takeAwaitingPass returns the streams whose progress requests wait for the feed.
func (h *Hub) takeAwaitingPass() []*stream {
	h.mu.Lock()
	defer h.mu.Unlock()
	streams := slices.Collect(maps.Keys(h.needPass))
	clear(h.needPass)
	for _, b := range slices.Backward(h.unfed) {
		if b.overtaken {
			break
		}
		b.overtaken, streams = true, append(streams, b.fed.waiting...)
	}
	return streams
}

// parkedInterests returns those that have a parked watcher: the quiet ones and the loud ones that may be heard. It rids loud of any that have gone.
func (h *Hub) parkedInterests(loud map[*interest]loudness) (quiet, marked []*interest, late bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.feedIsLateLocked() {
		return nil, nil, false
	}
	maps.DeleteFunc(loud, func(in *interest, _ loudness) bool { return len(in.watchers) == 0 })
	now := time.Now()
	for in := range h.interests.all() {
		switch l, isLoud := loud[in]; {
		case in.parked == 0:
		case !isLoud:
			quiet = append(quiet, in)
		case !now.Before(l.hearing):
			marked = append(marked, in)
		}
	}
	return quiet, marked, true
}

// A load is the bytes of events that a pass read for an interest.
type load struct {
	interest *interest
	bytes    int
}

// judge decides anew whether each interest that a pass has read is loud.
func (h *Hub) judge(loads []load, loud map[*interest]loudness) {
	busiest, now := loudest(loads, min(maxPassBytes, h.pageBytes(maxOvertakers)/2)), time.Now()
	for _, l := range loads[:len(loads)-len(busiest)] {
		delete(loud, l.interest)
	}
	for _, l := range busiest {
		since := cmp.Or(loud[l.interest].since, now)
		loud[l.interest] = loudness{since, now.Add(now.Sub(since) / waitShare)}
	}
}

func (h *Hub) pass(ctx context.Context, interests []*interest) (loads []load) {
	for group := range slices.Chunk(slices.DeleteFunc(interests, h.stalled), maxOvertakers) {
		loads = append(loads, h.passGroup(ctx, group, 0)...)
	}
	return loads
}

// passGroup reads for the group's watchers whose cursors are at floor or later. One that cannot be served holds up no other.
func (h *Hub) passGroup(ctx context.Context, group []*interest, floor int64) (loads []load) {
	group, cursors, due := h.parkedFrom(group, floor)
	if len(group) == 0 || ctx.Err() != nil {
		return nil
	}
	if h.stalledOnlyTogether(group) {
		return h.passHalves(ctx, group, floor)
	}
	from := slices.Min(cursors)
	c, loans := h.readLoans(ctx, group, from, due)
	switch {
	case c.tooLarge && len(group) > 1:
		return h.passHalves(ctx, group, floor)
	case c.tooLarge:
		return []load{{group[0], maxPassBytes}}
	case c.lost > from:
		return h.passGroup(ctx, group, h.firstKept(ctx, cursors, c.lost, due))
	case c.page == nil:
		return nil
	}
	for in, l := range loans {
		loads = append(loads, load{in, l.size()})
	}
	wake(h.lendToParked(c, loans), 0)
	return loads
}

func (h *Hub) passHalves(ctx context.Context, group []*interest, floor int64) []load {
	half := len(group) / 2
	return append(h.passGroup(ctx, group[:half], floor), h.passGroup(ctx, group[half:], floor)...)
}

// loudest moves to the end, and returns, the loads that are to be left to the feed, which are none if all total less than limit.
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

// parkedFrom returns the interests that have a parked watcher whose cursor is at floor or later, those cursors, and Hub.due.
func (h *Hub) parkedFrom(interests []*interest, floor int64) (found []*interest, cursors []int64, due int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, in := range interests {
		before := len(cursors)
		for _, w := range in.watchers[:in.parked] {
			if next := max(w.next, h.head+1); next >= floor {
				cursors = append(cursors, next)
			}
		}
		if len(cursors) > before {
			found = append(found, in)
		}
	}
	return found, cursors, h.due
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
	h.stats.OvertakeBytes += int64(c.page.size())
	if len(woken) > 0 {
		h.lent.add(c.page)
	}
	return woken
}
