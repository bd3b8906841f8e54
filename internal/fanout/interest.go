package fanout

import (
	"encoding/binary"
	"iter"

	"keyspace/internal/shardapi"
)

// An interest is what the watchers of the same ranges share.
type interest struct {
	trail
	name     interestName
	parked   []*watcher // up to date, and to be woken by the next event
	watchers int32
	unpolled bool // the poll in flight was sent without it
}

// An interestName is a byte that says whether prev_kv is wanted, then the start
// and end of each range, each after its four-byte length. Spans are substrings
// of it, so a watched key is held once.
type interestName string

func nameInterest(ranges []shardapi.KeyRange, prevKV bool) interestName {
	b := append(make([]byte, 0, 256), 0)
	if prevKV {
		b[0] = 1
	}
	for _, r := range ranges {
		b = append(binary.BigEndian.AppendUint32(b, uint32(len(r.Start))), r.Start...)
		b = append(binary.BigEndian.AppendUint32(b, uint32(len(r.End))), r.End...)
	}
	return interestName(b)
}

func (n interestName) prevKV() bool { return n[0] == 1 }

func (n interestName) spans() iter.Seq[span] {
	return func(yield func(span) bool) {
		rest := string(n[1:])
		next := func() (key string) {
			end := 4 + binary.BigEndian.Uint32([]byte(rest[:4]))
			key, rest = rest[4:end], rest[end:]
			return key
		}
		for rest != "" && yield(span{start: next(), end: next()}) {
		}
	}
}

// add registers a watcher whose cursor is set. A barrier must have been read
// first, so that a feed that was idle knows where to start.
func (h *Hub) add(w *watcher, name interestName) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	in := h.interests[name]
	if h.stats.Watches >= MaxWatches || in == nil && h.rangeBytes+len(name) > MaxRangeBytes {
		return errTooManyWatches
	}
	if in == nil {
		if len(h.interests) == 0 {
			h.head = max(h.head, h.known)
		}
		in = &interest{name: name, trail: trail{since: h.head + 1}}
		h.interests[name] = in
		h.rangeBytes += len(name)
		for s := range name.spans() {
			h.index.insert(s, in)
		}
		h.widenFeedLocked(in)
	}
	in.watchers++
	h.stats.Watches++
	w.interest = in
	return nil
}

func (h *Hub) remove(w *watcher) {
	h.mu.Lock()
	defer h.mu.Unlock()
	in := w.interest
	in.unpark(w)
	w.place, w.loan = closed, nil
	h.stats.Watches--
	if in.watchers--; in.watchers > 0 {
		return
	}
	delete(h.interests, in.name)
	h.rangeBytes -= len(in.name)
	for s := range in.name.spans() {
		h.index.delete(s, in)
	}
	in.runs = nil
	h.dropFromFeedLocked(in)
}

func (in *interest) park(w *watcher) {
	w.place, w.slot = parked, int32(len(in.parked))
	in.parked = append(in.parked, w)
}

func (in *interest) unpark(w *watcher) {
	if w.place != parked {
		return
	}
	last := len(in.parked) - 1
	moved := in.parked[last]
	in.parked[w.slot], moved.slot = moved, w.slot
	in.parked[last] = nil
	in.parked = in.parked[:last]
	w.place = active
}

// rouse moves the parked watchers, which have missed nothing before revision
// next, to woken.
func (in *interest) rouse(next int64, woken []*watcher) []*watcher {
	for _, w := range in.parked {
		w.place, w.next = active, max(w.next, next)
	}
	woken = append(woken, in.parked...)
	clear(in.parked)
	in.parked = in.parked[:0]
	return woken
}
