package linkqueue

import "time"

const (
	// longestHold is well within the timeouts that clients set.
	longestHold = 5 * time.Second
	// A namespace is quiet while fewer of its answers than this are held.
	quietAnswers = 16
)

type heldAnswer struct {
	namespace string
	since     time.Time
	send      func()
}

// heldAnswers leave in the order in which they came, so each node gets its turn. Those of quiet namespaces have a queue of their own, which alternates with the other.
type heldAnswers struct {
	queues      [2][]heldAnswer // the quiet ones first
	last        int             // the queue that has had the last turn
	inNamespace map[string]int
}

func (h *heldAnswers) push(a heldAnswer) {
	queue := &h.queues[min(h.inNamespace[a.namespace]/quietAnswers, 1)]
	*queue = append(*queue, a)
	h.inNamespace[a.namespace]++
}

func (h *heldAnswers) isOverdue(now time.Time) bool {
	for _, queue := range h.queues {
		if len(queue) > 0 && now.Sub(queue[0].since) >= longestHold {
			return true
		}
	}
	return false
}

func (h *heldAnswers) pop() (send func()) {
	if len(h.queues[1-h.last]) > 0 {
		h.last = 1 - h.last
	}
	queue := h.queues[h.last]
	a := queue[0]
	queue[0], h.queues[h.last] = heldAnswer{}, queue[1:]
	h.inNamespace[a.namespace]--
	if h.inNamespace[a.namespace] == 0 {
		delete(h.inNamespace, a.namespace)
	}
	return a.send
}
