package admission

import "time"

const (
	retryHint      = 500 * time.Millisecond // the mean of the hints that a Queue gives
	shortestStall  = 150 * time.Millisecond // a slow shard pauses for less than this all the time
	stallAftermath = 2 * sweepInterval
)

// A Queue holds requests until a shard can take them, and sheds those that it cannot.
//
// Backlogged levels are served in proportion to their shares, and the flows of
// a level equally, both by cost. One flow's requests keep their order.
//
// A queue is patient. A burst, a closed-loop client or a failover builds a
// backlog that ends by itself, so it waits. Only load that does not let up
// reaches a level's limits of size or delay. The flow that is furthest ahead of
// its share is then refused and counts as flooding: until it has gone a second
// without a refusal, it may queue only what will be served within floodDelay,
// and Push refuses the rest at once.
type Queue[T any] struct {
	levels       [Levels]level[T]
	turn         int64         // the greatest level turn served so far
	answeredAt   time.Duration // when the shard was last not stalled
	excusedUntil time.Duration // a backlog before this time is a stall's doing

	// Grace, where it is longer than the usual limit, is how long an item may wait.
	Grace time.Duration
}

// NewQueue returns an empty queue.
func NewQueue[T any]() *Queue[T] {
	q := &Queue[T]{}
	q.levels[Bulk].impatient = true
	return q
}

// Push adds an item, or refuses it in constant time and says when to try again.
func (q *Queue[T]) Push(now time.Duration, t Ticket, item T) (retryAfter time.Duration, ok bool) {
	l := &q.levels[t.Level]
	if l.items == 0 {
		l.turn = max(l.turn, q.turn)
	}
	if !l.push(now, t, item, now < q.excusedUntil) {
		return jitter(retryHint), false
	}
	return 0, true
}

// Pop removes the item whose turn it is.
func (q *Queue[T]) Pop(now time.Duration) (T, bool) { return q.pop(now, Bulk) }

// PopReserved is Pop for the System and Critical levels alone. It is for the
// part of a window that other levels may not borrow: see Reserve.
func (q *Queue[T]) PopReserved(now time.Duration) (T, bool) { return q.pop(now, Critical) }

func (q *Queue[T]) pop(now time.Duration, lowest Level) (item T, ok bool) {
	var next Level
	for i := System; i <= lowest; i++ {
		if l := &q.levels[i]; l.items > 0 && (!ok || l.turn < q.levels[next].turn) {
			next, ok = i, true
		}
	}
	if !ok {
		return item, false
	}
	l := &q.levels[next]
	w := l.pop(now)
	if lowest == Bulk { // the reserve comes on top of a level's share
		q.turn = max(q.turn, l.turn)
		l.turn += w.cost * levelShares[Critical] / levelShares[next]
	}
	return w.item, true
}

// Charge bills a flow for cost that was not known when its item was pushed.
func (q *Queue[T]) Charge(t Ticket) { q.levels[t.Level].charge(t) }

// Shed refuses the items that lighter flows have displaced, and those that have
// waited too long. Call it after popping, and every few milliseconds while the
// queue is not empty. stalled says that the shard is answering nothing just now,
// as in an election: that is no flow's fault, so none is taken for flooding.
func (q *Queue[T]) Shed(now time.Duration, stalled bool, refuse func(item T, retryAfter time.Duration)) {
	if !stalled {
		q.answeredAt = now
	} else if now-q.answeredAt >= shortestStall {
		q.excusedUntil = now + stallAftermath
	}
	for i := range q.levels {
		q.levels[i].shed(now, max(maxDelay, q.Grace), now < q.excusedUntil, func(item T) { refuse(item, jitter(retryHint)) })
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
		n += len(q.levels[i].byStart.flows)
	}
	return n
}

// LevelStats describes one level of a Queue.
type LevelStats struct {
	Waiting int           // items
	Served  uint64        // items popped so far
	Waited  time.Duration // the sum of their waits
}

// Stats describes each level.
func (q *Queue[T]) Stats() (s [Levels]LevelStats) {
	for i := range q.levels {
		l := &q.levels[i]
		s[i] = LevelStats{Waiting: l.items, Served: l.served, Waited: l.waited}
	}
	return s
}
