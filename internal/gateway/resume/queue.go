package resume

import (
	"sync"
	"time"
)

// A watch that has no answer after longestSeat gives up its seat, so that a resource which hangs holds up no other for long.
const longestSeat = 250 * time.Millisecond

// A Queue paces the watches that resume. Only a few wait for an apiserver's answer at once, so a busy apiserver gets them more slowly.
// It is safe for concurrent use.
type Queue struct {
	// Seats returns how many that may be.
	Seats func() int

	mu           sync.Mutex
	urgent, rest []*Watch
	taken        int
	resumed      uint64
}

// Stats describes a queue.
type Stats struct {
	Waiting int    // for a seat
	Resumed uint64 // so far, at an apiserver that took them
}

// Stats describes the queue.
func (q *Queue) Stats() Stats {
	q.mu.Lock()
	defer q.mu.Unlock()
	return Stats{len(q.urgent) + len(q.rest), q.resumed}
}

func (q *Queue) join(w *Watch) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if w.Urgent {
		q.urgent = append(q.urgent, w)
	} else {
		q.rest = append(q.rest, w)
	}
	q.advanceLocked()
}

func (q *Queue) leave() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.taken--
	q.advanceLocked()
}

// leaveUnlessLeft takes the timer that gives a seat up after longestSeat.
func (q *Queue) leaveUnlessLeft(seat *time.Timer) {
	if seat.Stop() {
		q.leave()
	}
}

func (q *Queue) countResumed() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.resumed++
}

func (q *Queue) advanceLocked() {
	for len(q.urgent)+len(q.rest) > 0 && q.taken < q.Seats() {
		line := &q.urgent
		if len(q.urgent) == 0 {
			line = &q.rest
		}
		q.taken++
		go (*line)[0].askAgain(time.AfterFunc(longestSeat, q.leave))
		(*line)[0], *line = nil, (*line)[1:]
	}
}
