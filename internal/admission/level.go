package admission

import (
	"container/heap"
	"math"
	"slices"
	"time"
)

const (
	// The limits of a level. They hold a failover's worth of lease renewals, or
	// a bulk load from some thousands of goroutines.
	maxItems = 16384
	maxCost  = 256 << 20
	maxDelay = 3 * time.Second

	// A closed-loop client's backlog stops growing. An impatient level takes one that is this old,
	// and has grown at each of so many sweeps, for a flood too mild to reach the limits soon.
	growingDelay  = 400 * time.Millisecond
	growingSweeps = 4

	// Among so many backlogged flows, an impatient level lets each have only so many items wait.
	crowdFlows = 1024
	crowdItems = 2

	// A flooding flow may queue what will be served within floodDelay. It counts
	// as flooding for floodMemory after a refusal, and longer in a crowd, where each sends seldom.
	floodDelay    = 20 * time.Millisecond
	floodMemory   = time.Second
	memoryPerFlow = 500 * time.Microsecond

	// A level with fewer items and less cost than this is about to idle the shard.
	// For each request that it would refuse, it makes hurry more due.
	shortItems = 32
	shortCost  = 1 << 20
	hurry      = 2

	// burstCredit is the cost that a flow below its share may send ahead of all the busy ones.
	burstCredit = 8 << 10

	// A level tracks maxFlows flows, each until it has been idle for flowMemory.
	// Further ones are hashed into sharedFlows.
	maxFlows    = 1 << 16
	sharedFlows = 1 << 12
	flowMemory  = 2 * time.Second

	speedInterval = 100 * time.Millisecond
	sweepInterval = 250 * time.Millisecond
)

// A level is a start-time fair queue. Its virtual clock counts the cost served
// to a flow that is always backlogged. Each flow has the virtual time at which
// its next item may start, and the earliest goes first.
type level[T any] struct {
	impatient bool

	flows   map[Flow]*flow[T]
	byStart flowHeap[T] // backlogged flows, the next to be served on top
	byEnd   flowHeap[T] // the same flows, the one whose backlog would end last on top
	items   int
	cost    int64
	turn    int64 // the level's own start time among the levels

	clock      int64
	meanCost   int64 // of the items lately served
	reach      int64 // how far the clock moves in floodDelay, of late
	speedClock int64 // the clock at speedAt
	speedAt    time.Duration

	// For a while after the level has been full, no flow may get further ahead of the clock than the one that filled it.
	ceiling      int64
	ceilingUntil time.Duration

	flooding [2]int64 // flows refused since censusAt, and in the second before
	censusAt time.Duration
	blamed   uint32

	forgetAt, expireAt time.Duration // when the next sweeps are due
	served             uint64
	waited             time.Duration
}

func (l *level[T]) push(now time.Duration, t Ticket, item T, excused bool) bool {
	l.measure(now)
	f := l.flow(now, t.Flow)
	f.seenAt = now
	idle := f.len() == 0
	if idle {
		f.start, f.grewAt = max(f.start, l.clock-l.credit(now, f)), 0
	}
	cost := int64(t.Cost)
	f.lastCost = cost
	if l.mustRefuse(now, f, cost) || !excused && l.crowdsIn(now, f) {
		l.blame(now, f, excused)
		return false
	}
	f.pushBack(waiter[T]{item: item, cost: cost, since: now})
	l.items++
	l.cost += cost
	switch {
	case idle:
		heap.Push(&l.byStart, f)
		heap.Push(&l.byEnd, f)
	case f.start < l.clock && now >= f.floodingUntil:
		// Asking again spends credit at once. When a crowd arrives, its flows thus fall behind
		// the quiet ones at their second request, long before each has been served or refused.
		l.delay(f, min(cost, l.clock-f.start))
	default:
		l.byEnd.fix(f)
	}
	return true
}

func (l *level[T]) mustRefuse(now time.Duration, f *flow[T], cost int64) bool {
	short := l.items < shortItems && l.cost < shortCost
	if now < f.floodingUntil && f.end() > l.clock+l.reach {
		if !short {
			return true
		}
		// There is room, but to give it to whoever asks would favour those who ask most.
		// So a flow may be about a request early, and past that only hurries the clock for all.
		if l.crowd() <= 1 || f.end() <= l.clock+l.reach+2*l.meanCost {
			return false
		}
		l.clock += 1 + hurry*l.meanCost/l.crowd()
		return true
	}
	switch {
	case short:
		return false
	case now < l.ceilingUntil && f.end() > l.clock+l.ceiling:
		return true
	case l.items < maxItems && l.cost < maxCost:
		return false
	case l.items >= 2*maxItems || l.cost >= 2*maxCost:
		return true
	default: // A lighter flow gets in, and shed takes the room from the heaviest.
		return f.end()+cost >= l.byEnd.flows[0].end()
	}
}

// crowdsIn reports whether a flow keeps asking while a crowd waits. Otherwise each of the
// crowd would be found out only once the level was full, and all that it had queued refused late.
func (l *level[T]) crowdsIn(now time.Duration, f *flow[T]) bool {
	return l.impatient && len(l.byStart.flows) >= crowdFlows && f.len() >= crowdItems && now-f.front().since > floodDelay
}

// blame takes a flow that has been refused for a flooding one.
func (l *level[T]) blame(now time.Duration, f *flow[T], excused bool) {
	if now >= f.floodingUntil {
		if excused {
			return
		}
		// Without this, each of many flooding flows would have to fill the level by itself to be found out.
		if f.len() > 0 && (l.items >= maxItems || l.cost >= maxCost) {
			l.ceiling, l.ceilingUntil = max(f.end()-l.clock, 0), now+floodMemory
		}
		// Thousands of flows that spend their credit would be level with the quiet ones for seconds.
		// They are spread over a round as well, or each round would begin with all of them queuing at once.
		l.blamed++
		_, phase := math.Modf(float64(l.blamed) * math.Phi)
		l.delay(f, max(l.clock+int64(phase*float64(f.lastCost))-f.start, 0))
	}
	if f.countedAt != l.censusAt {
		f.countedAt = l.censusAt
		l.flooding[0]++
	}
	f.floodingUntil = now + floodMemory + time.Duration(min(l.crowd(), 20_000))*memoryPerFlow
}

// credit is how far behind the clock an idle flow may stand. A flooding one
// keeps more of its share, which it can miss while a hurried clock fills a large batch.
func (l *level[T]) credit(now time.Duration, f *flow[T]) int64 {
	if now < f.floodingUntil {
		return min(max(10*l.reach, burstCredit), 8*burstCredit)
	}
	return burstCredit
}

// crowd is about the number of flooding flows.
func (l *level[T]) crowd() int64 { return max(l.flooding[0], l.flooding[1]) }

func (l *level[T]) pop(now time.Duration) waiter[T] {
	f := l.byStart.flows[0]
	w := f.popFront()
	// A level may serve a flow that is a whole round early. If the clock leapt after it, all flooding flows would be due.
	if ahead, crowd := f.start-l.clock, l.crowd(); crowd > 1 && ahead > 0 {
		l.clock += min(ahead, 1+2*w.cost/crowd)
	} else {
		l.clock = max(l.clock, f.start)
	}
	f.start += w.cost
	l.removed(f, w)
	l.meanCost += (w.cost - l.meanCost) / 16
	l.served++
	l.waited += now - w.since
	return w
}

func (l *level[T]) charge(t Ticket) {
	l.meanCost += int64(t.Cost) / 16 // or the clock would be hurried far more slowly than flows are billed
	if f := l.flows[t.Flow]; f != nil {
		l.delay(f, int64(t.Cost))
	}
}

func (l *level[T]) delay(f *flow[T], cost int64) {
	f.start += cost
	if f.len() > 0 {
		l.byStart.fix(f)
		l.byEnd.fix(f)
	}
}

func (l *level[T]) shed(now, longestWait time.Duration, excused bool, refuse func(T)) {
	drop := func(f *flow[T], w waiter[T]) {
		l.removed(f, w)
		l.blame(now, f, excused)
		refuse(w.item)
	}
	for l.items > maxItems || l.cost > maxCost {
		f := l.byEnd.flows[0]
		drop(f, f.popBack())
	}
	if l.items == 0 || now < l.expireAt {
		return
	}
	l.expireAt = now + sweepInterval
	for _, f := range slices.Clone(l.byStart.flows) {
		if f.keepsGrowing() && l.impatient && now-f.front().since > growingDelay {
			l.blame(now, f, excused)
		}
		for f.len() > 0 && now-f.front().since > longestWait {
			drop(f, f.popFront())
		}
	}
}

// removed brings the totals and heaps up to date after w has left f.
func (l *level[T]) removed(f *flow[T], w waiter[T]) {
	l.items--
	l.cost -= w.cost
	if f.len() == 0 {
		l.byStart.remove(f)
		l.byEnd.remove(f)
	} else {
		l.byStart.fix(f)
		l.byEnd.fix(f)
	}
}

func (l *level[T]) measure(now time.Duration) {
	if elapsed := now - l.speedAt; elapsed >= speedInterval {
		reach := float64(l.clock-l.speedClock) * float64(floodDelay) / float64(elapsed)
		l.reach = (l.reach + int64(reach)) / 2
		l.speedClock, l.speedAt = l.clock, now
	}
	if now-l.censusAt >= floodMemory {
		l.censusAt, l.flooding = now, [2]int64{0, l.flooding[0]}
	}
}

// flow finds or makes the state of a flow.
func (l *level[T]) flow(now time.Duration, id Flow) *flow[T] {
	if f := l.flows[id]; f != nil {
		return f
	}
	if l.flows == nil {
		l.flows = make(map[Flow]*flow[T])
		l.byEnd.order = latestEnd
	}
	if now >= l.forgetAt {
		l.forgetIdleFlows(now)
	}
	if len(l.flows) >= maxFlows {
		id %= sharedFlows
		if f := l.flows[id]; f != nil {
			return f
		}
	}
	f := &flow[T]{start: l.clock - burstCredit}
	l.flows[id] = f
	return f
}

func (l *level[T]) forgetIdleFlows(now time.Duration) {
	l.forgetAt = now + flowMemory
	for id, f := range l.flows {
		if f.len() == 0 && now-f.seenAt > flowMemory && now >= f.floodingUntil {
			delete(l.flows, id)
		}
	}
}
