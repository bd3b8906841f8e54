package admission

import (
	"container/heap"
	"math"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// A level is overloaded once it holds this much, or an item has waited this long. The limits
	// leave room for a failover's worth of lease renewals, or a bulk load from thousands of goroutines.
	maxItems = 16384
	MaxCost  = 256 << 20
	MaxWait  = 3 * time.Second
	// The queues for a shard's stripes divide the first two, into at most so many parts.
	mostParts = 32

	// An impatient level is also overloaded in two more cases:
	//   - Its backlog has grown for growingPeriods in a row. A client that waits for its answers cannot cause that.
	//   - At least crowdFlows flows are waiting, with 1.25 items each on average.
	growingPeriods = 4
	crowdFlows     = 1024

	// A level stays overloaded for this long after the last sign of overload.
	overloadMemory = time.Second

	// In an overloaded level, a flow that asks for more than an equal share is flooding. It may queue only as much as
	// it is served in leastFloodQueue, or longer on a slow shard. An item that waits floodSlack beyond that is refused.
	leastFloodQueue = 30 * time.Millisecond
	floodSlack      = 40 * time.Millisecond

	// While fewer flows than this are waiting, even a flooding flow may queue one item.
	fewFlows = 64

	// A flow within its share may send this cost ahead of all the others.
	headStart = 8 << 10
	// A flow counts as greedy only when it is this many requests over its share. Less may be chance.
	slackRequests = 3

	// The sums of cost asked and served are multiplied by fade once in each period.
	period = 250 * time.Millisecond
	fade   = 0.75

	// A level tracks maxFlows flows, each until it has been idle for flowMemory.
	// Further ones are hashed into sharedFlows.
	maxFlows    = 1 << 16
	sharedFlows = 1 << 12
	flowMemory  = 4 * time.Second
)

// A level is a start-time fair queue. Its virtual clock counts the cost served
// to a flow that is always backlogged. Each flow has the virtual time at which
// its next item may start, and the earliest goes first.
type level[T any] struct {
	levelPolicy
	parts int

	flows   map[Flow]*flow[T]
	waiting flowHeap[T]
	items   int
	cost    int64
	clock   int64
	turn    int64 // the level's own start time among the levels

	overloadedUntil time.Duration
	calmAt          time.Duration // when an item was last offered while it was not
	heldAt          time.Duration // when an item that had waited for heldWait was last served
	bars            bars
	window          window
	sizedAt         time.Duration // when the window last was
	getShedAt       atomic.Int64  // a time.Duration
	spread          Hints         // of the bars' ends

	period                    time.Duration // when the current one began
	asked, served, weight     float64       // the sums of the flows'
	windowWeight, servedItems float64       // likewise
	advanced                  float64       // the clock's advance, which fades as those do
	peakServed                float64       // fades more slowly
	costBefore                int64         // at the start of the period
	grownFor                  int           // periods

	stats LevelStats
}

func (l *level[T]) push(now time.Duration, t Ticket, item T, floodQueue, quickestTrip time.Duration) bool {
	l.age(now)
	if l.heedRefusedGets(); now >= l.overloadedUntil {
		l.calmAt = now
	}
	f := l.flow(t.Flow)
	cost := int64(t.Cost)
	f.shares = t.shares()
	l.weight, f.weight = l.weight+1-f.weight, 1
	excess := (f.asked - l.served/l.weight) / float64(cost) // requests over an equal share
	greedy := excess > slackRequests
	l.ask(f, cost)

	// A flow that asks again while it is waiting uses up its head start. So the flows of a new flood
	// fall behind quiet ones even before they count as greedy.
	switch {
	case greedy:
		l.moveStart(f, l.clock)
	case f.len() > 0:
		l.moveStart(f, min(f.start+cost, l.clock))
	default:
		l.moveStart(f, l.clock-headStart)
	}

	full := l.isFull(1)
	if full || l.impatient && len(l.waiting) >= crowdFlows && l.items >= len(l.waiting)*5/4 {
		l.overload(now)
	}
	flooding := excess > 1 && (f.len() > 0 || f.start >= l.clock) && now < l.overloadedUntil && !l.reserved
	if greedy && l.impatient && now < l.overloadedUntil {
		l.restrain(now, f, quickestTrip)
	}
	part := float64(floodQueue) / float64(l.memory(now))
	paced := excess > 1 && l.pace(now, f, cost, part)
	if paced {
		part *= pacedQueues
	}
	switch {
	case flooding && (full || l.wouldWait(f, part)),
		full && f.cost*int64(len(l.waiting)) >= l.cost, // the level is full, and this flow has at least an equal part of it
		l.isFull(2):
		if l.overload(now); greedy {
			l.bars.set(&f.bar, now+l.barTime(now, f, cost, floodQueue))
		}
		return false
	}
	if f.push(waiter[T]{item: item, cost: cost, since: now, flooded: flooding && !paced}); f.len() == 1 {
		heap.Push(&l.waiting, f)
	}
	l.items++
	l.cost += cost
	return true
}

// heedRefusedGets takes the signs of overload that were noted without the lock.
func (l *level[T]) heedRefusedGets() {
	if at := time.Duration(max(l.getShedAt.Load(), l.window.fullAt.Load())); at > 0 {
		l.overloadedUntil = max(l.overloadedUntil, at+overloadMemory)
	}
}

// restrain keeps a greedy flow, which has just offered an item, from taking all of the router's CPU.
func (l *level[T]) restrain(now time.Duration, f *flow[T], quickestTrip time.Duration) {
	l.bars.show(&f.bar)
	if !l.holdToWindow(now, f, quickestTrip) || !f.bar.pace.makesGets(now) { // gets wait for pings, and so fill the window while sockets are full
		l.thin(now, f)
	}
}

// isFull reports whether the level holds its part of the limits so many times.
func (l *level[T]) isFull(times int) bool {
	return l.items*l.parts >= times*maxItems || l.cost*int64(l.parts) >= int64(times)*MaxCost
}

// wouldWait reports whether a flooding flow's next item would wait too long. part is the allowed wait, as a fraction
// of l.memory. With many flows waiting, even one item from each is too many. Those that have
// already been served in this round are then refused first, at half the backlog.
func (l *level[T]) wouldWait(f *flow[T], part float64) bool {
	switch {
	case f.len() > 0:
		return float64(f.cost) > f.served*part
	case len(l.waiting) < fewFlows:
		return false
	case f.start > l.clock:
		return float64(l.cost) > l.served*part/2
	default:
		return float64(l.cost) > l.served*part
	}
}

// barTime is short enough that a refused flow asks again before it could be served: a third of its queue or, in
// a crowd, about half the time between its turns. Among fewer flows, one with nothing queued would lose its turn.
func (l *level[T]) barTime(now time.Duration, f *flow[T], cost int64, floodQueue time.Duration) time.Duration {
	switch {
	case l.weight >= crowdFlows:
		between := float64(l.memory(now)) * float64(cost) * l.weight / max(l.served, 1)
		return l.spread.around(time.Duration(min(between/2, float64(period))))
	case f.len() > 0:
		return min(floodQueue/3, period)
	default:
		return 0
	}
}

func (l *level[T]) overload(now time.Duration) { l.overloadedUntil = now + overloadMemory }

func (l *level[T]) pop(now time.Duration) waiter[T] {
	l.age(now)
	f := l.waiting[0]
	l.advanced += float64(max(f.start, l.clock) - l.clock)
	l.clock = max(l.clock, f.start)
	f.start += f.front().cost / f.shares
	w := l.remove(f)
	l.serve(f, w.cost)
	if now-w.since >= heldWait {
		l.heldAt = now
	}
	l.servedItems++
	l.stats.Served++
	l.stats.Waited += now - w.since
	return w
}

func (l *level[T]) ask(f *flow[T], cost int64) {
	f.asked += float64(cost)
	l.asked += float64(cost)
}

func (l *level[T]) serve(f *flow[T], cost int64) {
	l.fade(f)
	f.served += float64(cost)
	l.served += float64(cost)
}

// charge bills a flow for cost that an item turned out to have.
func (l *level[T]) charge(id Flow, cost int64) {
	if f := l.flows[id]; f != nil {
		l.serve(f, cost)
		l.ask(f, cost)
		l.moveStart(f, f.start+cost)
	}
}

// moveStart makes a flow's start no earlier than to.
func (l *level[T]) moveStart(f *flow[T], to int64) {
	if to > f.start {
		if f.start = to; f.len() > 0 {
			heap.Fix(&l.waiting, f.position)
		}
	}
}

// shed refuses the items that have waited too long.
func (l *level[T]) shed(now, maxWait, floodQueue time.Duration, refuse func(T)) {
	l.age(now)
	expired := func(f *flow[T]) bool {
		if f.len() == 0 {
			return false
		}
		waited := now - f.front().since
		return waited > maxWait || waited > floodQueue+floodSlack && f.front().flooded
	}
	for _, f := range slices.Clone(l.waiting) {
		for expired(f) {
			l.overload(now)
			refuse(l.remove(f).item)
		}
	}
}

// remove takes a flow's first item out.
func (l *level[T]) remove(f *flow[T]) waiter[T] {
	w := f.pop()
	l.items--
	l.cost -= w.cost
	if f.len() == 0 {
		heap.Remove(&l.waiting, f.position)
	} else {
		heap.Fix(&l.waiting, f.position)
	}
	return w
}

// age begins a new period if one is due.
func (l *level[T]) age(now time.Duration) {
	if now-l.period < period {
		return
	}
	before := l.period
	l.period = now.Truncate(period)
	kept := keptAfter(l.period - before)
	l.peakServed = max(l.served, peakFade*l.peakServed)
	l.asked, l.served, l.weight, l.advanced = kept*l.asked, kept*l.served, kept*l.weight, kept*l.advanced
	l.windowWeight, l.servedItems = kept*l.windowWeight, kept*l.servedItems

	if l.grownFor++; l.cost <= l.costBefore+l.costBefore/20 || float64(l.cost) < l.served/10 {
		l.grownFor = 0
	}
	if l.costBefore = l.cost; l.impatient && l.grownFor >= growingPeriods {
		l.overload(now)
	}
	if l.period/flowMemory != before/flowMemory {
		for id, f := range l.flows {
			if f.len() == 0 && now-f.period > flowMemory {
				delete(l.flows, id)
			}
		}
		if now >= l.overloadedUntil {
			l.bars.lift()
		}
	}
}

func keptAfter(d time.Duration) float64 { return math.Pow(fade, float64(d/period)) }

// memory returns the length of steady traffic a decaying sum equals. Dividing a sum by it gives a rate.
func (l *level[T]) memory(now time.Duration) time.Duration {
	return time.Duration(float64(period)*fade/(1-fade)) + now - l.period
}

// fade brings a flow's sums up to the current period.
func (l *level[T]) fade(f *flow[T]) {
	if f.period != l.period {
		kept := keptAfter(l.period - f.period)
		f.asked, f.served, f.weight, f.period = kept*f.asked, kept*f.served, kept*f.weight, l.period
		f.begun, f.offered, f.windowWeight = kept*f.begun, kept*f.offered, kept*f.windowWeight
	}
}

// flow finds or makes the state of a flow.
func (l *level[T]) flow(id Flow) *flow[T] {
	f := l.flows[id]
	if f == nil && len(l.flows) >= maxFlows {
		id %= sharedFlows
		f = l.flows[id]
	}
	if f == nil {
		f = &flow[T]{bar: bar{flow: id, windowed: windowed{window: &l.window}}, start: math.MinInt64, period: l.period}
		l.flows[id] = f
	}
	l.ask(f, f.bar.asked.Swap(0))
	l.fade(f)
	return f
}
