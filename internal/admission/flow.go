package admission

import (
	"container/heap"
	"time"
)

type waiter[T any] struct {
	item  T
	cost  int64
	since time.Duration
}

// A flow is one tenant's backlog and its standing in a level.
type flow[T any] struct {
	waiters []waiter[T] // those before head have left
	head    int
	cost    int64 // of the waiters
	start   int64 // the virtual time at which the first waiter may start

	sweptCost int64 // cost at the last sweep
	grewAt    int   // successive sweeps

	lastCost      int64
	countedAt     time.Duration // the last census that it was flooding in
	seenAt        time.Duration
	floodingUntil time.Duration
	position      [2]int // in the heap of each order, while it has waiters
}

func (f *flow[T]) len() int          { return len(f.waiters) - f.head }
func (f *flow[T]) end() int64        { return f.start + f.cost }
func (f *flow[T]) front() *waiter[T] { return &f.waiters[f.head] }

// keepsGrowing is called at each sweep of a backlogged flow.
func (f *flow[T]) keepsGrowing() bool {
	if f.grewAt++; f.cost < f.sweptCost+f.sweptCost/20 {
		f.grewAt = 0
	}
	f.sweptCost = f.cost
	return f.grewAt >= growingSweeps
}

func (f *flow[T]) pushBack(w waiter[T]) {
	if f.head > f.len() {
		n := copy(f.waiters, f.waiters[f.head:])
		clear(f.waiters[n:])
		f.waiters, f.head = f.waiters[:n], 0
	}
	f.waiters = append(f.waiters, w)
	f.cost += w.cost
}

func (f *flow[T]) popFront() waiter[T] {
	f.head++
	return f.take(f.head - 1)
}

func (f *flow[T]) popBack() waiter[T] {
	last := len(f.waiters) - 1
	w := f.take(last)
	f.waiters = f.waiters[:last]
	return w
}

func (f *flow[T]) take(i int) waiter[T] {
	w := f.waiters[i]
	f.waiters[i] = waiter[T]{}
	f.cost -= w.cost
	return w
}

// The orders of a flowHeap.
const (
	earliestStart = iota
	latestEnd
)

// A flowHeap is a container/heap of backlogged flows.
type flowHeap[T any] struct {
	order int
	flows []*flow[T]
}

func (h *flowHeap[T]) fix(f *flow[T])    { heap.Fix(h, f.position[h.order]) }
func (h *flowHeap[T]) remove(f *flow[T]) { heap.Remove(h, f.position[h.order]) }

func (h *flowHeap[T]) Len() int { return len(h.flows) }

func (h *flowHeap[T]) Less(i, j int) bool {
	a, b := h.flows[i], h.flows[j]
	switch {
	case h.order == latestEnd:
		return a.end() > b.end()
	case a.start != b.start:
		return a.start < b.start
	default:
		return a.front().since < b.front().since
	}
}

func (h *flowHeap[T]) Swap(i, j int) {
	h.flows[i], h.flows[j] = h.flows[j], h.flows[i]
	h.flows[i].position[h.order] = i
	h.flows[j].position[h.order] = j
}

func (h *flowHeap[T]) Push(x any) {
	f := x.(*flow[T])
	f.position[h.order] = len(h.flows)
	h.flows = append(h.flows, f)
}

func (h *flowHeap[T]) Pop() any {
	last := len(h.flows) - 1
	f := h.flows[last]
	h.flows[last] = nil
	h.flows = h.flows[:last]
	return f
}
