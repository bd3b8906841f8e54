package admission

import "time"

type waiter[T any] struct {
	item    T
	cost    int64
	since   time.Duration
	flooded bool // it came as part of a flood, and so may not wait long
}

// A flow is one tenant's backlog and its standing in a level.
type flow[T any] struct {
	bar bar

	waiters  []waiter[T] // those before head have left
	head     int
	cost     int64 // of the waiters
	start    int64 // the virtual time at which the first waiter may start
	shares   int64 // it is served as if it were so many flows
	position int   // in the level's heap, while it has waiters

	// Decaying sums, last brought up to date at period: the cost that the flow has offered, the cost that
	// it has been served, and a weight that each request resets to 1. The sum of weights counts the active flows.
	asked, served, weight float64
	// Likewise, while it is paced: the gets and creates that passed, and the cost that came of them.
	begun, offered float64
	windowWeight   float64 // like weight, while it is held to the window
	period         time.Duration
}

func (f *flow[T]) len() int          { return len(f.waiters) - f.head }
func (f *flow[T]) front() *waiter[T] { return &f.waiters[f.head] }

func (f *flow[T]) push(w waiter[T]) {
	if f.head > f.len() {
		n := copy(f.waiters, f.waiters[f.head:])
		clear(f.waiters[n:])
		f.waiters, f.head = f.waiters[:n], 0
	}
	f.waiters = append(f.waiters, w)
	f.cost += w.cost
}

func (f *flow[T]) pop() waiter[T] {
	w := f.waiters[f.head]
	f.waiters[f.head] = waiter[T]{}
	f.head++
	f.cost -= w.cost
	return w
}

// A flowHeap is a container/heap of the flows that have waiters, with the next to be served on top.
type flowHeap[T any] []*flow[T]

func (h flowHeap[T]) Len() int { return len(h) }

func (h flowHeap[T]) Less(i, j int) bool {
	if h[i].start != h[j].start {
		return h[i].start < h[j].start
	}
	return h[i].front().since < h[j].front().since
}

func (h flowHeap[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].position, h[j].position = i, j
}

func (h *flowHeap[T]) Push(x any) {
	f := x.(*flow[T])
	f.position = len(*h)
	*h = append(*h, f)
}

func (h *flowHeap[T]) Pop() any {
	last := len(*h) - 1
	f := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return f
}
