package fanout

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// calendarSteps divide the time between a stream's progress notices.
const calendarSteps = 50

// A calendar tells streams when their progress notices are due. It does so in groups, so that
// notices share wake-ups and writes: a timer for each stream cost as much as all the pods' events.
type calendar struct {
	mu    sync.Mutex
	slots [calendarSteps]map[*stream]struct{}
	next  int // the slot that is due first
}

// An appointment is a stream's place in a calendar. The zero value is none.
type appointment struct {
	calendar *calendar
	slot     int
}

// book has the stream alarmed in the last tenth of an interval from now, so that streams opened together drift apart.
func (c *calendar) book(s *stream) appointment {
	c.mu.Lock()
	defer c.mu.Unlock()
	slot := (c.next + calendarSteps - 1 - rand.N(calendarSteps/10)) % calendarSteps
	if c.slots[slot] == nil {
		c.slots[slot] = map[*stream]struct{}{}
	}
	c.slots[slot][s] = struct{}{}
	return appointment{c, slot}
}

func (a appointment) cancel(s *stream) {
	if c := a.calendar; c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.slots[a.slot], s)
	}
}

func (c *calendar) run(ctx context.Context, interval time.Duration) {
	steps := time.NewTicker(max(interval/calendarSteps, time.Millisecond))
	defer steps.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-steps.C:
		}
		c.mu.Lock()
		due := c.slots[c.next]
		c.slots[c.next], c.next = nil, (c.next+1)%calendarSteps
		c.mu.Unlock()
		raise(notifyDue, slices.Collect(maps.Keys(due)))
	}
}
