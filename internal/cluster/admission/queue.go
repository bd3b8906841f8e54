package admission

import "time"

const (
	retryHint = 500 * time.Millisecond // the mean of the hints that a Queue gives
	shedEvery = 10 * time.Millisecond

	// mostLevelCost is what one item may count against its level, whose other flows would wait for the rest. Its own flow pays all.
	mostLevelCost = 4 << 20
)

// A Queue holds requests until a shard can take them, and sheds those that it cannot.
//
// Backlogged levels are served in proportion to their shares, and the flows of
// a level equally, both by cost. One flow's requests keep their order.
//
// The backlog from a burst, a failover or a client that waits for its answers ends by itself, so it is
// queued. Sustained excess load marks its level overloaded. Flows that ask for more than an equal
// share may then queue only a few tens of milliseconds of work, and the rest is refused at once.
type Queue[T any] struct {
	levels   [Levels]level[T]
	turn     int64 // the greatest level turn served so far
	shedAt   time.Duration
	hints    Hints
	quickest quickest

	// Grace, where it is longer than the usual limit, is how long an item may wait.
	Grace time.Duration
	// RoundTrip is how long the shard takes to answer. A flooding flow may queue more on a slow shard.
	RoundTrip time.Duration
}

// NewQueue returns an empty queue.
func NewQueue[T any]() *Queue[T] { return NewStripeQueue[T](1) }

// NewStripeQueue returns an empty queue for one of so many stripes.
func NewStripeQueue[T any](stripes int) *Queue[T] {
	q := &Queue[T]{}
	for i := range q.levels {
		q.levels[i] = level[T]{levelPolicy: levelPolicies[i], parts: min(stripes, mostParts), flows: map[Flow]*flow[T]{}}
	}
	return q
}

// Push adds an item, or refuses it in constant time and says when to try again.
func (q *Queue[T]) Push(now time.Duration, t Ticket, item T) (retryAfter time.Duration, ok bool) {
	l := &q.levels[t.Level]
	if l.bars.refuse(now, t, false) {
		return q.RetryHint(), false
	}
	if l.items == 0 {
		l.turn = max(l.turn, q.turn)
	}
	if !l.push(now, t, item, q.floodQueue(), q.quickest.trip()) {
		return q.RetryHint(), false
	}
	return 0, true
}

// Bars refuses a request if Push has just refused its flow for asking too much, or if the flow is past its pace.
// Ask it once for each write before Push, and for each get, which is never pushed. It needs no lock.
func (q *Queue[T]) Bars(now time.Duration, t Ticket) (retryAfter time.Duration, barred bool) {
	if l := &q.levels[t.Level]; t.Step == Get && !l.impatient || !l.bars.refuse(now, t, true) {
		return 0, false
	}
	return q.RetryHint(), true
}

// WouldBar reports whether Bars would refuse a request, and changes nothing. It needs no lock.
func (q *Queue[T]) WouldBar(now time.Duration, t Ticket) bool {
	l := &q.levels[t.Level]
	b := l.bars.of(t.Flow)
	return b != nil && (t.Step != Get || l.impatient) && b.stands(now, t)
}

// CountBarred takes so many requests that were refused on the word of WouldBar. It needs no lock.
func (q *Queue[T]) CountBarred(now time.Duration, t Ticket, requests int) {
	if b := q.levels[t.Level].bars.of(t.Flow); b != nil {
		b.count(now, t, requests)
	}
}

// CountShedGet takes a get that was refused for want of a turn. Its level is then overloaded too. It needs no lock.
func (q *Queue[T]) CountShedGet(now time.Duration, t Ticket) {
	if t.Step = Get; levelPolicies[t.Level].impatient {
		stamp(&q.levels[t.Level].getShedAt, now)
		q.CountBarred(now, t, 1)
	}
}

// Overload marks a level as overloaded, for an owner that can tell a flood sooner than the queue does.
func (q *Queue[T]) Overload(now time.Duration, l Level) { q.levels[l].overload(now) }

// Swamped reports whether an overloaded level is asked for over twice the cost that it serves, and no window keeps its writes few.
func (q *Queue[T]) Swamped(now time.Duration) bool {
	for i := range q.levels {
		if l := &q.levels[i]; now < l.overloadedUntil && l.asked > 2*l.served && (!l.window.binds(now) || int64(l.items) > l.window.size.Load()) {
			return true
		}
	}
	return false
}

// RetryHint returns a time after which to try a refused request again.
func (q *Queue[T]) RetryHint() time.Duration { return q.hints.Retry() }

// floodQueue is long enough that a flooding flow has items waiting whenever the shard makes room.
func (q *Queue[T]) floodQueue() time.Duration { return max(leastFloodQueue, q.RoundTrip*3/2) }

// Pop removes the item whose turn it is.
func (q *Queue[T]) Pop(now time.Duration) (T, bool) { return q.pop(now, false) }

// PopReserved is Pop for the levels that may use a Grant's reserve. That comes on top of their shares.
func (q *Queue[T]) PopReserved(now time.Duration) (T, bool) { return q.pop(now, true) }

// NextIsQuiet reports whether Pop would return an item of a flow that has lately had less than its share.
func (q *Queue[T]) NextIsQuiet() bool {
	l := q.nextLevel(false)
	return l != nil && l.waiting[0].start < l.clock
}

func (q *Queue[T]) nextLevel(reserve bool) (next *level[T]) {
	for i := range q.levels {
		if l := &q.levels[i]; l.items > 0 && (l.reserved || !reserve) && (next == nil || l.turn < next.turn) {
			next = l
		}
	}
	return next
}

func (q *Queue[T]) pop(now time.Duration, reserve bool) (item T, ok bool) {
	next := q.nextLevel(reserve)
	if next == nil {
		return item, false
	}
	w := next.pop(now)
	if !reserve {
		q.turn = max(q.turn, next.turn)
		next.turn += min(w.cost, mostLevelCost) * levelPolicies[Critical].share / next.share
	}
	return w.item, true
}

// Charge bills a flow for cost that was not known when its item was pushed.
func (q *Queue[T]) Charge(t Ticket) { q.levels[t.Level].charge(t.Flow, int64(t.Cost)) }

// Shed refuses the items that have waited too long. Call it every few milliseconds while the queue is not empty.
func (q *Queue[T]) Shed(now time.Duration, refuse func(item T, retryAfter time.Duration)) {
	if now-q.shedAt < shedEvery {
		return
	}
	q.shedAt = now
	for i := range q.levels {
		q.levels[i].shed(now, max(MaxWait, q.Grace), q.floodQueue(), func(item T) { refuse(item, q.RetryHint()) })
	}
}

// Len returns the number of items waiting.
func (q *Queue[T]) Len() (n int) {
	for i := range q.levels {
		n += q.levels[i].items
	}
	return n
}

// Flows returns the number of flows that have an item waiting.
func (q *Queue[T]) Flows() (n int) {
	for i := range q.levels {
		n += len(q.levels[i].waiting)
	}
	return n
}

// LevelStats describes one level of a Queue.
type LevelStats struct {
	Waiting    int           // items
	Served     uint64        // items so far
	Waited     time.Duration // the sum of the waits of those served
	Overloaded bool
	LimitedBy  string // what its items wait for. Only the queue's owner knows
}

// Stats describes each level.
func (q *Queue[T]) Stats(now time.Duration) (s [Levels]LevelStats) {
	for i := range q.levels {
		l := &q.levels[i]
		s[i] = l.stats
		s[i].Waiting, s[i].Overloaded = l.items, now < l.overloadedUntil
	}
	return s
}
