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

// A page is one reply of a replica: whole revisions, encoded as clients get them.
type page struct {
	events []byte
	marks  []mark

	// The memory of events is used again once the history and every step that took runs of it have let go.
	// Leaving it to the collector, which must then visit every stream, cost a fifth of a router's CPU.
	recycle func() // may be nil
	holds   atomic.Int32

	stripping sync.Once
	stripped  *page // the same events without prev_kv, once a watcher has needed that

	// Guarded by Hub.mu.
	trails []*trail // those with runs here
	bytes  int64
	keeper *history // nil unless one holds it
}

// A mark describes one event of a page.
type mark struct {
	revision         int64
	end              uint32 // offset just past the event
	deleted, hasPrev bool
}

// newPage indexes a reply's events, and also returns the key of each.
func newPage(reply shardapi.Reply, events []byte, recycle func()) (p *page, keys [][]byte, err error) {
	p = &page{events: events, recycle: recycle}
	for rest := events; len(rest) > 0; {
		var e etcdwire.Event
		if e, rest, err = etcdwire.NextEvent(rest); err != nil {
			return nil, nil, err
		}
		if len(keys) == cap(keys) {
			// The events so far tell how many are left, though the first alone may be far off.
			guess := min(len(rest)*(len(keys)+1)/(len(events)-len(rest)), (len(keys)+1)<<14) + 2
			keys, p.marks = slices.Grow(keys, guess), slices.Grow(p.marks, guess)
		}
		keys = append(keys, e.Key)
		p.marks = append(p.marks, mark{e.Revision, uint32(len(events) - len(rest)), e.Deleted, len(e.PrevKV) > 0})
	}
	p.bytes = int64(cap(reply.Body) + cap(p.marks)*int(unsafe.Sizeof(mark{})) + int(unsafe.Sizeof(*p)))
	return p, keys, nil
}

func (p *page) release() {
	if p.holds.Add(-1) == 0 && p.recycle != nil {
		p.recycle()
	}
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
	overflowed   bool // it has dropped a page for want of room
}

// add takes a page whose trails are all laid.
func (h *history) add(p *page) {
	if p.holds.Add(1); len(p.trails) == 0 {
		p.release()
		return
	}
	h.pages, p.keeper = append(h.pages, p), h
	h.bytes += p.bytes
	for h.bytes > h.limit && len(h.pages) > 1 {
		h.overflowed = true
		h.dropOldest()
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
	h.bytes -= p.bytes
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
