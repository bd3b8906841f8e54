package admission

import (
	"sync/atomic"
	"time"
)

// Most of a flood is a get and then a swap. To refuse the swap wastes the get, and under heavy overload a shard would do
// little else. So a flooding flow that makes gets is paced: its gets and creates pass at about the rate at which a backlogged
// flow is served, and the rest are refused. Its swaps are not counted, and it may queue more, so what has begun is finished.
//
// Refusing gets only while the flow's queue is full does not work: all that are offered pass until their swaps arrive.
const (
	pacedQueues = 4 // times what a flooding flow may otherwise queue
	// The pace, as a part of that rate, falls from the one to the other as the backlog grows.
	quickestPace, slowestPace = 1.5, 0.5
	// A pace lapses a period after an item last waited this long, so no flow is refused while the shard has room.
	heldWait = leastFloodQueue / 4
	// paceBurst is the time that a paced flow may save up.
	paceBurst = 50 * time.Millisecond
)

// A pace lets a flow begin work at even intervals. Its times are time.Durations. It needs no lock.
type pace struct {
	gotAt        atomic.Int64 // about when the flow last made a get, or 0
	every, until atomic.Int64
	next         atomic.Int64
	passed       atomic.Int64 // gets and creates, since the level last looked
}

func (p *pace) note(now time.Duration, step Step) {
	if step == Get && now-time.Duration(p.gotAt.Load()) > shedEvery {
		p.gotAt.Store(int64(now))
	}
}

func (p *pace) makesGets(now time.Duration) bool {
	gotAt := time.Duration(p.gotAt.Load())
	return gotAt > 0 && now-gotAt <= overloadMemory
}

func (p *pace) tooSoon(now time.Duration) bool {
	return int64(now) < min(p.until.Load(), p.next.Load())
}

// refuses reports whether a request comes too soon, and otherwise counts it.
func (p *pace) refuses(now time.Duration, step Step) bool {
	if p.note(now, step); step == Swap {
		return false
	}
	for int64(now) < p.until.Load() {
		next := p.next.Load()
		if next > int64(now) {
			return true
		}
		if p.next.CompareAndSwap(next, max(next, int64(now-paceBurst))+p.every.Load()) {
			break
		}
	}
	p.passed.Add(1)
	return false
}

// pace sets that of a flow over its share which has just offered an item, and reports whether it is one to be paced.
func (l *level[T]) pace(now time.Duration, f *flow[T], cost int64, part float64) bool {
	p := &f.bar.pace
	passed := p.passed.Swap(0)
	if !p.makesGets(now) || now >= l.overloadedUntil {
		return false
	}
	if f.begun, f.offered = f.begun+float64(passed), f.offered+float64(cost); now-l.heldAt > period {
		return true
	}
	if now < time.Duration(p.next.Load())+paceBurst/2 {
		l.overload(now) // it takes all that the pace allows
	}
	share := max(l.advanced, f.served, float64(cost))
	backlog := float64(f.cost) / max(share*part, float64(cost))
	if len(l.waiting) >= fewFlows {
		backlog = float64(l.cost) / max(l.served*part, 1)
	}
	speed := max(quickestPace-backlog/2, slowestPace)
	// Not every get leads to a swap here. A quarter is allowed for those that have yet to.
	each := min(float64(cost), 1.25*f.offered/max(f.begun, 1))
	every := time.Duration(float64(l.memory(now)) * each / (share * speed))
	p.every.Store(int64(every))
	p.until.Store(int64(now + period + 2*every))
	return true
}
