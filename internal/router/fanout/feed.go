package fanout

import (
	"context"
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/held"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

const (
	// pollWait bounds how stale head can be when nothing matches, and how long
	// the feed stays with a replica that has been cut off from its leader.
	pollWait = 250 * time.Millisecond
	// maxFeedSpans keeps a poll's request small however many ranges are watched.
	maxFeedSpans = 32
	// A feed that has had no events for idleAfter has none on their way, so nothing is sent twice if its poll is hurried.
	idleAfter = 10 * time.Millisecond
	// narrowLimit is the most interests for which the cover is worked out afresh when some have gone.
	narrowLimit = 4096
	// A page of floodEvents or floodBytes is a flood's, which can keep the feed's goroutine busy. Others then send it.
	floodEvents, floodBytes = 128, 512 << 10
	// mostMatchSteps bounds how long one page holds the hub's lock. A dearer page is left to catch-up, which matches without it.
	mostMatchSteps = 8 << 20
)

type feedState struct {
	cover         cover // holds every interest that is not deserted
	loose         bool  // interests have gone since cover was worked out
	prevInterests int   // those that want prev_kv
	hurried       bool  // the next poll must not wait
	rechecking    bool  // serveUnfedLocked is going to run again
	inFlight      *poll
	last          *poll     // the latest, unless the feed has skipped history since
	pageAt        time.Time // when the last page with events came
}

// A poll is the feed's one request in flight. One that waits gets a page whenever there are
// events, until pollWait is over. Its pages count only while it is Hub.feed.inFlight.
type poll struct {
	cover    cover
	prevKV   bool
	values   *held.Fed
	waits    bool
	hurried  bool
	cancel   context.CancelFunc
	unpolled []*interest
}

// hurry ends a poll that may be waiting. The next will not wait and so cannot be
// hurried, which keeps the feed moving however often watchers come and go.
func (p *poll) hurry() {
	if p != nil && p.waits {
		p.hurried = true
		p.cancel()
	}
}

// serveUnfedLocked sees that the feed soon passes the barriers that wait for it. A busy one does so by itself.
func (h *Hub) serveUnfedLocked() {
	f := &h.feed
	switch wait := idleAfter - time.Since(f.pageAt); {
	case len(h.unfed) == 0 || f.rechecking:
	case wait <= 0:
		f.inFlight.hurry()
	default:
		f.rechecking = true
		time.AfterFunc(wait, func() {
			h.mu.Lock()
			defer h.mu.Unlock()
			f.rechecking = false
			h.serveUnfedLocked()
		})
	}
}

func (h *Hub) widenFeedLocked(in *interest) {
	if in.name.prevKV {
		h.feed.prevInterests++
	}
	h.coverLocked(in)
}

func (h *Hub) coverLocked(in *interest) {
	f := &h.feed
	f.cover = f.cover.including(in.name.span, maxFeedSpans)
	if p := f.inFlight; p == nil {
		h.feedWork.send()
	} else if !p.cover.holds(in.name.span) || in.name.prevKV && !p.prevKV {
		in.unpolled = true
		p.unpolled = append(p.unpolled, in)
		p.hurry()
	}
}

func (h *Hub) dropFromFeedLocked(in *interest) {
	f := &h.feed
	f.loose = true
	delete(h.deserted, in)
	if in.name.prevKV {
		f.prevInterests--
	}
	if h.interests.size == 0 {
		if f.inFlight != nil {
			f.inFlight.cancel()
		}
		*f = feedState{}
		h.recent.clear()
		h.lent.clear()
	}
}

func (h *Hub) narrowCoverLocked() {
	if f := &h.feed; f.loose && h.interests.size <= narrowLimit {
		f.cover, f.loose = nil, false
		for in := range h.interests.all() {
			if !in.deserted {
				f.cover = f.cover.including(in.name.span, maxFeedSpans)
			}
		}
	}
}

// poll reads and dispatches the changes after head. It reports false if there is nobody to read for.
func (h *Hub) poll(ctx context.Context) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Asking for a revision that the shard is known to have steers the poll away from a replica left behind.
	read := shardclient.Read{MinRevision: h.revision()}

	h.mu.Lock()
	if h.interests.size == 0 {
		fed := h.takeFedLocked()
		h.mu.Unlock()
		announceFed(fed)
		return false
	}
	if h.feedIsLateLocked() {
		read.MinRevision = h.head + 1 // a follower that lags may still be far ahead of the feed
	}
	f := &h.feed
	p := &poll{cover: f.cover, prevKV: f.prevInterests > 0, cancel: cancel}
	p.waits = len(h.unfed) == 0 && !f.hurried
	if last := f.last; last != nil && last.prevKV == p.prevKV && !slices.ContainsFunc(p.cover, func(s span) bool { return !last.cover.holds(s) }) {
		p.values = last.values
	} else {
		p.values = held.NewFed(h.options.HistoryBytes / 2)
	}
	f.inFlight, f.last, read.Fed = p, p, p.values
	request := shardapi.ChangesRequest{From: h.head + 1, PrevKV: p.prevKV, MaxBytes: h.pageBytes(0)}
	h.mu.Unlock()

	request.Ranges = p.cover.ranges()
	if p.waits {
		request.Wait, request.Follow = pollWait, true
		read.Partial = func(reply shardapi.Reply, recycle func()) { h.takePartial(p, reply, recycle) }
	}
	c, ok := h.readChanges(ctx, read, request)
	if c.lost != 0 && !c.tooLarge {
		h.skippedTo.Store(c.lost)
		h.moveWork.send()
	}

	h.update(p, c, func() (woken []*watcher) {
		if c.tooLarge && p.waits {
			p.hurried = true // the replica moved on as it waited, so ask again to learn which revision it was
		} else if ok {
			woken = h.advanceLocked(p, c)
		}
		h.endPollLocked(p)
		return woken
	})
	return true
}

// takePartial dispatches a page that is not the poll's last.
func (h *Hub) takePartial(p *poll, reply shardapi.Reply, recycle func()) {
	c, err := parseChanges(reply, 0, recycle)
	h.update(p, c, func() []*watcher {
		if err == nil {
			return h.advanceLocked(p, c)
		}
		p.hurry() // its later pages would leave a gap, and a poll that does not wait reports the error
		h.endPollLocked(p)
		return nil
	})
}

// update runs change under the lock if p is still in flight, and wakes all who can then go on.
func (h *Hub) update(p *poll, c changes, change func() (woken []*watcher)) {
	var woken []*watcher
	h.mu.Lock()
	if h.feed.inFlight == p {
		woken = change()
	}
	fed := h.takeFedLocked()
	h.mu.Unlock()
	if len(c.keys) == 0 || len(c.keys) < floodEvents && c.page.size() < floodBytes {
		wake(woken, serveFor)
	} else {
		wake(woken, 0)
	}
	announceFed(fed)
}

func (h *Hub) endPollLocked(p *poll) {
	h.feed.inFlight, h.feed.hurried = nil, p.hurried
	for _, in := range p.unpolled {
		in.unpolled = false
	}
}

// advanceLocked moves head over a poll's answer, and returns the watchers that have something to do.
func (h *Hub) advanceLocked(p *poll, c changes) (woken []*watcher) {
	from := h.head + 1
	// skip leaves an interest's watchers to find out by catch-up what lies between from and head.
	skip := func(in *interest) {
		in.since, in.runs = h.head+1, nil
		woken = in.rouse(from, woken)
	}
	if c.lost > from {
		h.options.Log.Warn("the watch feed skips history", "from", from, "to", c.lost, "too_large", c.tooLarge)
		h.head, h.feed.last = c.lost-1, nil
		h.recent.clear()
		for in := range h.interests.all() {
			skip(in)
		}
	}
	if c.through < from {
		return woken
	}
	if h.head = c.through; len(c.keys) > 0 {
		h.feed.pageAt = time.Now()
	}
	h.gaps.notePage(c.page, h.head)
	h.stats.FeedBytes += int64(c.page.size())
	for _, in := range p.unpolled {
		skip(in)
	}
	for in := range h.deserted {
		skip(in)
	}
	matched := h.interests.match(c.keys, mostMatchSteps, func(in *interest, lo, hi int32) {
		if !in.unpolled && !in.deserted {
			in.extend(c.page, lo, hi)
			woken = in.rouse(c.page.marks[lo].revision, woken)
		}
	})
	if !matched {
		for in := range h.interests.all() {
			skip(in)
		}
	}
	h.recent.add(c.page)
	return woken
}
