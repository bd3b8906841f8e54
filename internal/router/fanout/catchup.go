package fanout

import (
	"context"
	"math"
	"slices"
	"sort"

	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
	"example.com/keyspace.git/internal/wire/threads"
)

const (
	// catchUpReaders is how many catch-up reads, of a page each, a hub has in flight.
	catchUpReaders = 2
	// maxRound is how many watchers one read serves. Its request names their
	// ranges, so the replica scans once and sends little but what they want.
	maxRound = 2048
	// maxLoans bounds the search for the one that holds a cursor.
	maxLoans = 512
)

// A loan is what one catch-up read found for one interest: a trail that is complete through
// a fixed revision. Until its page is dropped, it serves any of the interest's watchers that come to it.
type loan struct {
	trail
	through int64
	ahead   *chase // which has read it, until a watcher comes
}

func (l *loan) holds(next int64) bool { return l.since <= next && next <= l.through }

// loanFor returns a loan that can move a cursor that is at next, or nil.
func (in *interest) loanFor(next int64) *loan {
	if in.loans = slices.DeleteFunc(in.loans, func(l *loan) bool { return len(l.runs) == 0 }); len(in.loans) == 0 {
		in.loans = nil
	}
	for _, l := range slices.Backward(in.loans) {
		if l.holds(next) {
			return l
		}
	}
	return nil
}

// lend gives w a loan that holds its cursor, and reports whether there are events to read. If not, it moves the cursor on.
func (l *loan) lend(w *watcher) bool {
	if len(l.runs) == 0 {
		w.next = l.through + 1
	}
	l.offer()
	return len(l.runs) > 0
}

// offer puts a loan that has events where its interest's watchers find it.
func (l *loan) offer() {
	if in := l.of; len(l.runs) > 0 && (len(in.loans) == 0 || in.loans[len(in.loans)-1] != l) {
		in.loans = append(in.loans[max(0, len(in.loans)+1-maxLoans):], l)
	}
}

// lagLocked has a watcher wait for a read.
func (h *Hub) lagLocked(w *watcher) {
	w.place = lagging
	if c := h.chaseAtLocked(w.interest, w.next); c != nil {
		c.waiting = append(c.waiting, w)
		c.wanted.send()
		return
	}
	h.lagging = append(h.lagging, w)
	h.catchUpWork.send()
}

// catchUp serves a round of lagging watchers with one read. It reports false if there are none.
func (h *Hub) catchUp(ctx context.Context) bool {
	r, served := h.beginRound()
	wake(served, 0)
	if len(r.watchers) > 0 {
		h.readRound(ctx, r)
	}
	return len(r.watchers) > 0
}

func (h *Hub) readRound(ctx context.Context, r round) {
	var going, stalled []*watcher
	for _, w := range r.watchers {
		if h.stalled(w.interest) {
			stalled = append(stalled, w)
		} else {
			going = append(going, w)
		}
	}
	if len(going) > 0 && len(stalled) > 0 {
		h.readRound(ctx, round{going, r.from, r.head})
		r.watchers = stalled
	}
	interests := make([]*interest, len(r.watchers))
	for i, w := range r.watchers {
		interests[i] = w.interest
	}
	if h.stalledOnlyTogether(interests) {
		h.readHalves(ctx, r)
		return
	}
	c, loans := h.readLoans(ctx, interests, r.from, r.head)
	if c.tooLarge && len(loans) > 1 {
		// Only a watcher for which the revision is too large by itself may be ended.
		h.readHalves(ctx, r)
		return
	}
	var kept int64
	if c.tooLarge {
		kept = c.lost
	} else if c.lost != 0 {
		kept = h.firstKept(ctx, h.cursorsOf(r.watchers), c.lost, r.head)
	}
	wake(h.endRound(ctx, r, c, kept, loans), 0)
}

func (h *Hub) readHalves(ctx context.Context, r round) {
	half := len(r.watchers) / 2
	h.readRound(ctx, round{r.watchers[:half], r.from, r.head})
	h.readRound(ctx, round{r.watchers[half:], r.from, r.head})
}

func (h *Hub) cursorsOf(watchers []*watcher) (cursors []int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, w := range watchers {
		cursors = append(cursors, w.next)
	}
	return cursors
}

// firstKept returns the revision from which the cursors can still be served, when the earliest was found compacted. A replica
// names its latest compaction, but keeps history from before that for some seconds. So it is asked about the cursors between.
func (h *Hub) firstKept(ctx context.Context, cursors []int64, compacted, minRevision int64) int64 {
	slices.Sort(cursors)
	cursors = slices.DeleteFunc(slices.Compact(cursors)[1:], func(next int64) bool { return next >= compacted })
	first := sort.Search(len(cursors), func(i int) bool {
		request := shardapi.ChangesRequest{From: cursors[i], MaxBytes: 1, Ranges: cover{{"\x00", "\x00\x00"}}.ranges()}
		c, _ := h.readChanges(ctx, shardclient.Read{MinRevision: minRevision, Bulk: true}, request)
		return c.lost == 0 || c.tooLarge
	})
	return append(cursors, compacted)[first]
}

// readLoans reads one page of the changes to these interests, from a replica that has
// reached minRevision. If the read fails, the loans hold nothing.
func (h *Hub) readLoans(ctx context.Context, interests []*interest, from, minRevision int64) (changes, map[*interest]*loan) {
	return h.readLoansWith(ctx, interests, from, shardclient.Read{MinRevision: minRevision, Bulk: true}, 0)
}

func (h *Hub) readLoansWith(ctx context.Context, interests []*interest, from int64, read shardclient.Read, leastPageBytes int) (changes, map[*interest]*loan) {
	loans := make(map[*interest]*loan)
	request := shardapi.ChangesRequest{From: from}
	var wanted index[*loan]
	for _, in := range interests {
		if loans[in] == nil {
			loans[in] = &loan{trail: trail{of: in, since: from}}
			request.PrevKV = request.PrevKV || in.name.prevKV
			wanted.insert(*in.name).value = loans[in]
		}
	}
	request.Ranges = rangesOf(interests)
	request.MaxBytes = max(h.pageBytes(len(request.Ranges)), leastPageBytes)
	c, _ := h.readChanges(ctx, read, request)
	if c.page != nil {
		threads.WidenFor(c.page.size())
	}

	for _, l := range loans {
		l.through = c.through
	}
	wanted.match(c.keys, math.MaxInt, func(l **loan, lo, hi int32) { (*l).extend(c.page, lo, hi) })
	return c, loans
}

// rangesOf returns what one read for all these interests asks for, which may be more than they hold.
func rangesOf(interests []*interest) []shardapi.KeyRange {
	// One alone stays exact, since a revision that is too large for it ends its watchers.
	if !slices.ContainsFunc(interests, func(in *interest) bool { return in != interests[0] }) {
		return cover{interests[0].name.span}.ranges()
	}
	spans := make([]span, len(interests))
	for i, in := range interests {
		spans[i] = in.name.shortened()
	}
	return coverOf(spans).ranges()
}

type round struct {
	watchers   []*watcher
	from, head int64
}

// beginRound takes the watchers that have waited longest, and starts at the
// least of their cursors. If that did nothing for the oldest last time, it starts
// at the oldest's, so that watchers far behind cannot starve it. A range has one read
// at a time, whose loan may then serve others: those are returned apart.
func (h *Hub) beginRound() (r round, served []*watcher) {
	h.mu.Lock()
	defer h.mu.Unlock()
	r.head = h.head
	var later []*watcher
	seen := 0
	for ; seen < len(h.lagging) && len(r.watchers)+len(later) < maxRound; seen++ {
		switch w := h.lagging[seen]; {
		case w.place == closed:
		case w.interest.loanFor(w.next) != nil:
			w.place, served = active, append(served, w)
		case w.interest.reading:
			later = append(later, w)
		case len(r.watchers) == 0:
			r.watchers, r.from = append(r.watchers, w), w.next
		case h.passed && w.next < r.from:
			later = append(later, w)
		default:
			r.watchers, r.from = append(r.watchers, w), min(r.from, w.next)
		}
	}
	h.lagging = slices.Replace(h.lagging, 0, seen, later...)
	for _, w := range r.watchers {
		w.interest.reading = true
	}
	if len(r.watchers) > 0 && len(h.lagging) > 0 {
		h.catchUpWork.send()
	}
	return r, served
}

// endRound returns the watchers that the read has served, or ended since they are before kept. The rest keep their place in the queue.
func (h *Hub) endRound(ctx context.Context, r round, c changes, kept int64, loans map[*interest]*loan) (served []*watcher) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var unserved []*watcher
	for _, w := range r.watchers {
		switch w.interest.reading = false; {
		case w.place == closed:
		case w.next < kept:
			w.place, w.lost, served = active, c.lost, append(served, w)
		case w.next <= c.through:
			loans[w.interest].lend(w)
			w.place, served = active, append(served, w)
		default:
			unserved = append(unserved, w)
		}
	}
	h.passed = r.watchers[0].place == lagging
	h.lagging = slices.Insert(h.lagging, 0, unserved...)
	if c.page != nil {
		h.stats.CatchUpReads++
		h.stats.CatchUpBytes += int64(c.page.size())
		if len(served) > 0 {
			h.lent.add(c.page)
		}
		for _, l := range loans {
			if slices.Contains(l.of.loans, l) {
				h.beginChaseLocked(ctx, l)
			}
		}
	}
	return served
}
