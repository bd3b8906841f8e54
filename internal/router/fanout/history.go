package fanout

import (
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"unsafe"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A page is one reply of the source: whole revisions, encoded as clients get them.
type page struct {
	pieces shardapi.Pieces
	marks  []mark

	// The memory of events is used again once the history and every step that took runs of it have let go.
	// Leaving it to the collector, which must then visit every stream, cost a fifth of a router's CPU.
	holds atomic.Int32

	stripping sync.Once
	stripped  *page // the same events without prev_kv, once a watcher has needed that

	// Guarded by Hub.mu.
	trails []*trail // those with runs here
	bytes  int64    // besides its blocks
	keeper *history // nil unless one holds it
}

// A mark describes one event of a page.
type mark struct {
	revision          int64
	end               uint32 // offset just past the event, as if the pieces were joined
	piece, endInPiece uint32
	deleted, hasPrev  bool
}

// newPage indexes a reply's events, and also returns the key of each.
func newPage(pieces shardapi.Pieces) (p *page, keys [][]byte, err error) {
	p = &page{pieces: pieces}
	size, done := 0, 0
	for _, piece := range pieces.Events {
		size += len(piece)
	}
	for i, piece := range pieces.Events {
		for rest := piece; len(rest) > 0; {
			var e etcdwire.Event
			if e, rest, err = etcdwire.NextEvent(rest); err != nil {
				return nil, nil, err
			}
			if done += len(e.Raw); len(keys) == cap(keys) {
				// The events so far tell how many are left, though the first alone may be far off.
				guess := min((size-done)*(len(keys)+1)/done, (len(keys)+1)<<14) + 2
				keys, p.marks = slices.Grow(keys, guess), slices.Grow(p.marks, guess)
			}
			keys = append(keys, e.Key)
			p.marks = append(p.marks, mark{e.Revision, uint32(done), uint32(i), uint32(len(piece) - len(rest)), e.Deleted, len(e.PrevKV) > 0})
		}
	}
	p.bytes = p.indexBytes()
	return p, keys, nil
}

func (p *page) indexBytes() int64 {
	const blockBytes = unsafe.Sizeof(shardapi.Block{}) + 32 // with its places in lists
	return int64(unsafe.Sizeof(*p) + uintptr(cap(p.marks))*unsafe.Sizeof(mark{}) +
		uintptr(cap(p.pieces.Events))*unsafe.Sizeof([]byte{}) + uintptr(len(p.pieces.Blocks))*blockBytes)
}

func (p *page) release() {
	if p.holds.Add(-1) == 0 {
		p.pieces.Release()
	}
}

// size is the bytes of its events.
func (p *page) size() int { return p.offset(int32(len(p.marks))) }

// stretch returns the bytes of the events from lo on that are in one piece and before hi, and the event after those.
func (p *page) stretch(lo, hi int32) ([]byte, int32) {
	piece := p.marks[lo].piece
	if p.marks[hi-1].piece != piece {
		hi = run{p, lo, hi}.search(func(m mark) bool { return m.piece > piece })
	}
	end := int(p.marks[hi-1].endInPiece)
	return p.pieces.Events[piece][end-run{p, lo, hi}.size() : end], hi
}

// offset returns where event i starts, or the page's length if i is past the last.
func (p *page) offset(i int32) int {
	if i == 0 {
		return 0
	}
	return int(p.marks[i-1].end)
}

// A run is the events of a page from lo up to, but not including, hi.
type run struct {
	page   *page
	lo, hi int32
}

func (r run) first() int64 { return r.page.marks[r.lo].revision }
func (r run) last() int64  { return r.page.marks[r.hi-1].revision }
func (r run) size() int    { return r.page.offset(r.hi) - r.page.offset(r.lo) }

// search returns the first of the run's events that satisfies a monotonic test, or hi.
func (r run) search(test func(mark) bool) int32 {
	marks := r.page.marks[r.lo:r.hi]
	return r.lo + int32(sort.Search(len(marks), func(i int) bool { return test(marks[i]) }))
}

// A trail locates one interest's events in shared pages. It has all of them from revision since on.
type trail struct {
	of    *interest
	since int64
	runs  []run // ascending
}

// size is the bytes of its events.
func (t *trail) size() (bytes int) {
	for _, r := range t.runs {
		bytes += r.size()
	}
	return bytes
}

// extend adds the newest page's events from lo up to hi.
func (t *trail) extend(p *page, lo, hi int32) {
	if last := len(t.runs) - 1; last < 0 || t.runs[last].page != p {
		p.trails = append(p.trails, t)
	} else if t.runs[last].hi == lo {
		t.runs[last].hi = hi
		return
	}
	t.runs = append(t.runs, run{p, lo, hi})
	p.bytes += 3 * int64(unsafe.Sizeof(run{})) // with the slack of both slices
}

// read appends the runs from revision from on, and stops after the revision that
// reaches maxBytes, if that is above 0. It returns the first revision left out, or 0 if none is.
func (t *trail) read(from int64, maxBytes int, runs []run) (_ []run, rest int64) {
	var full int64 // the revision that reached maxBytes
	for _, r := range t.runs[sort.Search(len(t.runs), func(i int) bool { return t.runs[i].last() >= from }):] {
		if r.first() < from {
			r.lo = r.search(func(m mark) bool { return m.revision >= from })
		}
		if full == 0 && maxBytes <= 0 {
			return runs, r.first()
		}
		if full == 0 && r.size() >= maxBytes {
			limit := r.page.offset(r.lo) + maxBytes
			full = r.page.marks[r.search(func(m mark) bool { return int(m.end) >= limit })].revision
		}
		if full != 0 && r.last() > full {
			if r.hi = r.search(func(m mark) bool { return m.revision > full }); r.hi > r.lo {
				runs = append(runs, r)
			}
			return runs, r.page.marks[r.hi].revision
		}
		runs = append(runs, r)
		maxBytes -= r.size()
	}
	return runs, 0
}

// wantedFrom returns the least cursor of the busy watchers that may yet read the trail, those that are catching up too.
func (t *trail) wantedFrom(tick int32) int64 {
	in, least := t.of, int64(math.MaxInt64)
	for _, w := range in.watchers[in.parked:] {
		if w.busyUntil > tick {
			least = min(least, w.next)
		}
	}
	return least
}

// A history holds the newest pages that fit its limit, and always the last one.
type history struct {
	pages        []*page
	bytes, limit int64
	blocks       map[*shardapi.Block]int // how many of the pages have each. It counts once in bytes
	overflowed   bool                    // it has dropped a page for want of room
}

// add takes a page whose trails are all laid.
func (h *history) add(p *page) {
	if p.holds.Add(1); len(p.trails) == 0 {
		p.release()
		return
	}
	h.pages, p.keeper = append(h.pages, p), h
	h.count(p, 1)
	for h.bytes > h.limit && len(h.pages) > 1 {
		h.overflowed = true
		h.dropOldest()
	}
}

// count adds a page's memory to the history's, or with a change of -1 takes it away.
func (h *history) count(p *page, change int) {
	if h.bytes += int64(change) * p.bytes; h.blocks == nil {
		h.blocks = map[*shardapi.Block]int{}
	}
	for _, b := range p.pieces.Blocks {
		switch h.blocks[b] += change; h.blocks[b] {
		case 0:
			delete(h.blocks, b)
			h.bytes -= int64(cap(b.Memory))
		case change:
			h.bytes += int64(cap(b.Memory))
		}
	}
}

// trim drops the oldest pages, down to usualHistoryBytes, for as long as no busy watcher has yet to read them.
func (h *history) trim(tick int32) {
	wantedFrom := map[*trail]int64{}
	for ; h.bytes > usualHistoryBytes; h.dropOldest() {
		p := h.pages[0]
		for _, t := range p.trails {
			if len(t.of.watchers) == int(t.of.parked) {
				continue
			}
			if _, known := wantedFrom[t]; !known {
				wantedFrom[t] = t.wantedFrom(tick)
			}
			if wantedFrom[t] <= p.marks[len(p.marks)-1].revision {
				return
			}
		}
	}
}

func (h *history) clear() {
	for len(h.pages) > 0 {
		h.dropOldest()
	}
}

func (h *history) dropOldest() {
	p := h.pages[0]
	h.pages[0], h.pages = nil, h.pages[1:]
	h.count(p, -1)
	for _, t := range p.trails {
		for len(t.runs) > 0 && t.runs[0].page == p {
			t.since = max(t.since, t.runs[0].last()+1)
			t.runs[0], t.runs = run{}, t.runs[1:]
		}
		if len(t.runs) == 0 {
			t.runs = nil
		}
	}
	p.trails, p.keeper = nil, nil
	p.release()
}
