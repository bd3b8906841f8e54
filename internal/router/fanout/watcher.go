package fanout

// A watcher is one watch of one stream.
type watcher struct {
	// Fixed at creation.
	id       int64
	start    int64 // the revision asked for; 0 for "now"
	created  int64 // the shard's revision then
	stream   *stream
	hub      *Hub
	interest *interest

	// Guarded by Hub.mu.
	next int64 // nothing before this revision is owed; while parked, nothing through Hub.head is either
	lost int64 // if next is before this revision, no replica can send what is owed
	// busyUntil is the tick until which history is kept for it, since it lately read much and had more to read.
	busyUntil int32
	slot      int32 // in interest.watchers
	place     place
	// owedNotice says that it is to get a progress notice once it is level with the feed: see gaps.go.
	owedNotice bool

	// Fixed at creation.
	noPut, noDelete, fragment, notify bool
	mayBeOfProxy                      bool
	startsAtCompaction                bool // so the versions that its first revision replaced are gone

	ready bool // in stream.inbox.ready, whose lock guards this

	// Guarded by stream.mu.
	heard bool  // it was sent events since the last round of progress notices
	owed  int64 // a progress request awaits its reaching this revision; 0 if none
}

// A place says who is to move a watcher next.
type place uint8

const (
	active  place = iota // its stream, which has been or is being woken
	parked               // the feed, at the next event
	lagging              // a catch-up read
	closed               // nobody
)

const (
	// History grows only for a watcher that has taken busyBytes at once within busyTicks. Another has
	// stopped, or wants so little that fetching it again is cheaper than keeping everything.
	busyBytes = 32 << 10
	busyTicks = 8
)

// A step is a move of a watcher's cursor.
type step struct {
	runs      []run // the events that it passed
	through   int64 // with those, the watcher has everything through this revision
	place     place // where it left the watcher
	compacted int64 // if not zero, the watch cannot go on
	notice    bool  // the watcher is to be told through, even if no event has that revision
}

// advance moves the cursor over events, up to the end of the revision that reaches maxBytes. It puts their runs in
// runs, which is empty, and holds their pages. The watcher's stream may call it at any time, and must again if it leaves the watcher active.
func (h *Hub) advance(w *watcher, maxBytes int, runs []run) step {
	h.mu.Lock()
	defer h.mu.Unlock()
	if w.place == closed || w.place == lagging {
		return step{runs: runs, through: w.next - 1, place: w.place}
	}
	in := w.interest
	in.unpark(w)
	h.rejoinLocked(w)
	if w.created < h.goneAt && h.goneAt <= w.start { // it waits for a revision that will never come
		return step{runs: runs, compacted: h.goneAt}
	}

	t, through := &in.trail, h.head
	switch l := in.loanFor(w.next); {
	case l != nil && (w.next < in.since || l.through > h.head):
		t, through = &l.trail, l.through
		l.touch()
	case w.next >= in.since:
	case w.next < w.lost:
		return step{runs: runs, compacted: w.lost}
	default:
		h.lagLocked(w)
		return step{runs: runs, through: w.next - 1, place: lagging}
	}

	runs, rest := t.read(w.next, maxBytes, runs)
	size := 0
	for _, r := range runs {
		r.page.holds.Add(1)
		size += r.size()
	}
	if rest != 0 {
		through = rest - 1
	}
	if size > 0 {
		h.lateness.noteRead(through)
	}
	if size >= busyBytes && through < h.head {
		w.busyUntil = h.ticks + busyTicks
	}
	w.next = max(w.next, through+1)
	st := step{runs: runs, through: w.next - 1}
	if rest == 0 && w.next > h.head {
		in.park(w)
		st.notice, w.owedNotice = w.owedNotice && st.through >= w.start, false
	}
	st.place = w.place
	return st
}
