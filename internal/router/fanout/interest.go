package fanout

import (
	"bytes"
	"strings"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// An interest is what the watchers of the same range share.
type interest struct {
	trail
	name *interestName // its node's
	// The first of watchers, as many as parked says, are up to date and to be woken by the next event.
	watchers []*watcher
	parked   int32
	unpolled bool    // the poll in flight was sent without it
	deserted bool    // the feed leaves it out
	reading  bool    // a catch-up read for it is in flight
	loans    []*loan // oldest first
}

type interestName struct {
	span
	prevKV bool
}

// nameInterest holds the key of a single-key watch once, as the beginning of its span's end.
func nameInterest(r shardapi.KeyRange, prevKV bool) interestName {
	text := string(r.End)
	if !bytes.HasPrefix(r.End, r.Start) {
		text = string(r.Start) + string(r.End)
	}
	return interestName{span{text[:len(r.Start)], text[len(text)-len(r.End):]}, prevKV}
}

func (n *interestName) bytes() int { return len(n.start) + len(n.end) }

func (n *interestName) compare(other *interestName) int {
	if order := strings.Compare(n.start, other.start); order != 0 {
		return order
	}
	if n.end != other.end || n.prevKV == other.prevKV {
		return strings.Compare(n.end, other.end)
	}
	if n.prevKV {
		return 1
	}
	return -1
}

// add registers a watcher whose cursor is set. A barrier must have been read
// first, so that a feed that was idle knows where to start.
func (h *Hub) add(w *watcher, name interestName) error {
	h.turnstile.Lock()
	defer h.turnstile.Unlock()
	h.mu.Lock()
	defer h.mu.Unlock()
	n := h.interests.get(name)
	if h.stats.Watches >= h.limits.watches || n == nil && h.rangeBytes+name.bytes() > h.limits.rangeBytes {
		return errTooManyWatches
	}
	if n == nil {
		if h.interests.size == 0 {
			h.head = max(h.head, h.known)
		}
		n = h.interests.insert(name)
		n.value = interest{name: &n.name, trail: trail{of: &n.value, since: h.head + 1}}
		h.rangeBytes += name.bytes()
		h.widenFeedLocked(&n.value)
	}
	in := &n.value
	w.interest, w.slot, in.watchers = in, int32(len(in.watchers)), append(in.watchers, w)
	h.stats.Watches++
	h.gaps.add(w)
	h.rejoinLocked(w)
	return nil
}

func (h *Hub) remove(w *watcher) {
	h.turnstile.Lock()
	defer h.turnstile.Unlock()
	h.mu.Lock()
	defer h.mu.Unlock()
	in := w.interest
	in.unpark(w)
	w.place = closed
	h.stats.Watches--
	delete(h.gaps.candidates, w)
	last := len(in.watchers) - 1
	in.move(w, int32(last))
	if in.watchers[last], in.watchers = nil, in.watchers[:last]; last > 0 {
		return
	}
	h.interests.delete(*in.name)
	h.rangeBytes -= in.name.bytes()
	in.runs, in.loans = nil, nil
	h.dropFromFeedLocked(in)
}

// move has w change places with the watcher in a slot.
func (in *interest) move(w *watcher, slot int32) {
	other := in.watchers[slot]
	in.watchers[w.slot], other.slot = other, w.slot
	in.watchers[slot], w.slot = w, slot
}

func (in *interest) park(w *watcher) {
	in.move(w, in.parked)
	w.place, in.parked = parked, in.parked+1
}

func (in *interest) unpark(w *watcher) {
	if w.place == parked {
		w.place, in.parked = active, in.parked-1
		in.move(w, in.parked)
	}
}

// rouse adds the parked watchers, which have missed nothing before revision next, to woken.
func (in *interest) rouse(next int64, woken []*watcher) []*watcher {
	for _, w := range in.watchers[:in.parked] {
		w.place, w.next = active, max(w.next, next)
		woken = append(woken, w)
	}
	in.parked = 0
	return woken
}
