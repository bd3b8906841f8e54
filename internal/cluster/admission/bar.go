package admission

import (
	"sync/atomic"
	"time"
)

// Nine in ten requests of a flood are refused. If each needed the queue's lock, a router would read less than the
// flood sends, and quiet tenants would wait behind it in the sockets. So when a level refuses a greedy flow,
// it bars the flow until it may have room again, and any goroutine can see that.

const barSlots = 65521 // a prime

// A bar is the part of a flow that may be used without the lock.
type bar struct {
	flow     Flow
	until    atomic.Int64 // a time.Duration
	asked    atomic.Int64 // the cost that it has refused since the level last looked
	pace     pace
	thinning thinning
	windowed windowed
}

// bars finds the bar of a flow that has lately flooded. Of two that share a slot, it finds the later.
type bars struct {
	slots atomic.Pointer[[barSlots]atomic.Pointer[bar]] // nil while there are none
}

func (s *bars) set(b *bar, until time.Duration) {
	b.until.Store(int64(until))
	s.show(b)
}

// show lets a bar be found.
func (s *bars) show(b *bar) {
	if s.slots.Load() == nil {
		s.slots.Store(new([barSlots]atomic.Pointer[bar]))
	}
	if slot := &s.slots.Load()[b.flow%barSlots]; slot.Load() != b {
		slot.Store(b)
	}
}

// lift ends all bars, and lets go of their flows.
func (s *bars) lift() { s.slots.Store(nil) }

// of returns a flow's bar, or nil.
func (s *bars) of(flow Flow) *bar {
	if slots := s.slots.Load(); slots != nil {
		if b := slots[flow%barSlots].Load(); b != nil && b.flow == flow {
			return b
		}
	}
	return nil
}

// refuse reports whether a request's flow is barred, or past its pace if that is to count. If so, it counts the request.
func (s *bars) refuse(now time.Duration, t Ticket, paced bool) bool {
	b := s.of(t.Flow)
	switch {
	case b == nil:
		return false
	case paced && (b.windowed.refuses(now, t.Step) || b.thinning.refuses(now, t) || b.pace.refuses(now, t.Step)) || int64(now) < b.until.Load():
		b.count(now, t, 1)
		return true
	default:
		return false
	}
}

// stands reports whether a paced request would be refused.
func (b *bar) stands(now time.Duration, t Ticket) bool {
	return int64(now) < b.until.Load() || b.windowed.refuses(now, t.Step) ||
		t.Step != Swap && (b.pace.tooSoon(now) || b.thinning.applies(now, t) && b.thinning.refused.Load() < thinnedTo-1)
}

// count takes refused requests.
func (b *bar) count(now time.Duration, t Ticket, requests int) {
	b.asked.Add(int64(t.Cost * requests))
	b.pace.note(now, t.Step)
	b.windowed.note(now, t)
	if b.thinning.note(now, t); b.thinning.applies(now, t) {
		b.thinning.refused.Add(uint32(requests))
	}
}
