package fanout

import (
	"context"
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/held"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A round of catch-up is read only once its watchers have taken the last, and brings both values of each change whole.
// That hardly gains on a busy range. So an interest whose round was heavy gets a chase, which reads on from there as a feed would.
//
// A chase only makes loans, as a round does, and it wakes its watchers when it ends. So it may end at any time.

const (
	maxChases = 4
	// A chase reads until so many of its loans are untouched, and ends if they stay so for chasePatience.
	loansAhead    = 2
	chasePatience = time.Second
	// It has one read under way. While its watchers have to wait for those, its pages grow to make up for the round trip,
	// until one takes longestChaseRead.
	maxChasePageBytes, longestChaseRead = 8 << 20, 40 * time.Millisecond
)

// A chase reads one interest's history ahead of its watchers. Hub.mu guards it.
type chase struct {
	of        *interest
	next      int64 // the revision after its last read
	untouched int   // its loans that no watcher has come to
	waiting   []*watcher
	wanted    signal
}

// chaseAtLocked returns the chase whose next read starts at a revision, or nil.
func (h *Hub) chaseAtLocked(in *interest, next int64) *chase {
	for _, c := range h.chases {
		if c.of == in && c.next == next {
			return c
		}
	}
	return nil
}

// needsReadLocked reports whether nothing is at hand, or on its way, for a cursor of the interest.
func (h *Hub) needsReadLocked(in *interest, next int64) bool {
	return len(in.watchers) > 0 && next < in.since && in.loanFor(next) == nil && h.chaseAtLocked(in, next) == nil
}

// beginChaseLocked goes on from a round's loan, if that is worth it.
func (h *Hub) beginChaseLocked(ctx context.Context, l *loan) {
	if len(h.chases) == maxChases || l.size() < h.pageBytes(1)/(2*maxChases) || !h.needsReadLocked(l.of, l.through+1) {
		return
	}
	c := &chase{of: l.of, next: l.through + 1, wanted: newSignal()}
	h.chases = append(h.chases, c)
	values := held.NewFed(h.options.HistoryBytes / 2 / int64(len(h.chases)))
	h.running.Go(func() {
		h.chase(ctx, c, values)
		wake(h.endChase(c), 0)
	})
}

func (h *Hub) chase(ctx context.Context, c *chase, values *held.Fed) {
	read, pageBytes := shardclient.Read{Bulk: true, Fed: values}, h.pageBytes(1)
	mostPageBytes := max(pageBytes, min(maxChasePageBytes, int(h.options.HistoryBytes/(2*loansAhead*maxChases))))
	for h.awaitWanted(ctx, c, &read) {
		began := time.Now()
		changes, loans := h.readLoansWith(ctx, []*interest{c.of}, c.next, read, pageBytes) // only this goroutine writes next
		if changes.page == nil || changes.through < c.next {
			return // a round will find out why
		}
		woken, goesOn := h.lendChased(c, changes.page, loans[c.of])
		if wake(woken, 0); !goesOn {
			return
		}
		if len(woken) > 0 && time.Since(began) < longestChaseRead {
			pageBytes = min(pageBytes+pageBytes/4, mostPageBytes)
		} else {
			pageBytes = max(pageBytes-pageBytes/8, h.pageBytes(1))
		}
	}
}

// awaitWanted reports whether the chase is to read on, and brings its read up to date.
func (h *Hub) awaitWanted(ctx context.Context, c *chase, read *shardclient.Read) bool {
	for tooLong := time.After(chasePatience); ; {
		h.mu.Lock()
		wanted := c.untouched < loansAhead || len(c.waiting) > 0
		read.MinRevision, read.ForFeed = h.head, read.ForFeed || c.of.deserted
		h.mu.Unlock()
		if wanted {
			return true
		}
		select {
		case <-c.wanted:
		case <-tooLong:
			return false
		case <-ctx.Done():
			return false
		}
	}
}

func (h *Hub) lendChased(c *chase, p *page, l *loan) (woken []*watcher, goesOn bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.stats.CatchUpReads++
	h.stats.CatchUpBytes += int64(p.size())
	if len(c.of.watchers) == 0 {
		return nil, false
	}
	goesOn = len(l.runs) > 0 && h.needsReadLocked(c.of, l.through+1)
	woken = c.takeWaiting()
	for _, w := range woken {
		l.lend(w)
	}
	l.offer()
	l.ahead, c.next, c.untouched = c, l.through+1, c.untouched+1
	h.lent.add(p)
	return woken, goesOn
}

// touch notes that a watcher has come to the loan.
func (l *loan) touch() {
	if c := l.ahead; c != nil {
		l.ahead, c.untouched = nil, c.untouched-1
		c.wanted.send()
	}
}

func (c *chase) takeWaiting() (woken []*watcher) {
	woken, c.waiting = slices.DeleteFunc(c.waiting, func(w *watcher) bool { return w.place == closed }), nil
	for _, w := range woken {
		w.place = active
	}
	return woken
}

func (h *Hub) endChase(c *chase) (woken []*watcher) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.chases = slices.DeleteFunc(h.chases, func(other *chase) bool { return other == c })
	return c.takeWaiting()
}
