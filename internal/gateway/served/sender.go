package served

import (
	"context"
	"runtime"
	"sync"
	"time"

	"example.com/keyspace.git/internal/gateway/linkqueue"
)

const (
	// On a single core, a worker sleeps for restFor after each workFor. Go looks at the network only when a core has nothing else to run.
	workFor, restFor = time.Millisecond, 50 * time.Microsecond
	// turnBytes is how much one answer sends before the next has its turn.
	turnBytes = 64 << 10
)

// A sender gives answers their turns. It uses at most half of the cores, and keeps the link's queue short.
// So a change that goes to every node leaves room for the Leases, and none of them waits behind thousands of goroutines.
type sender struct {
	mu     sync.Mutex
	filled sync.Cond
	// Watches of single objects have a queue of their own, which alternates with the other. So a Secret's change waits for no round of EndpointSlices.
	queues  [2]queue
	last    int // the queue that has had the last turn
	stopped bool

	link *linkqueue.Link
}

// A queue has answers in the order in which they were woken.
type queue struct{ first, last *Answer }

func (q *queue) push(a *Answer) {
	if q.last == nil {
		q.first = a
	} else {
		q.last.nextQueued = a
	}
	q.last = a
}

func (q *queue) pop() *Answer {
	a := q.first
	q.first, a.nextQueued = a.nextQueued, nil
	if q.first == nil {
		q.last = nil
	}
	return a
}

func startSender(ctx context.Context, link *linkqueue.Link) *sender {
	s := &sender{link: link}
	s.filled.L = &s.mu
	cores := runtime.GOMAXPROCS(0)
	for range max(1, cores/2) {
		go s.work(cores == 1)
	}
	context.AfterFunc(ctx, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.stopped = true
		s.filled.Broadcast()
	})
	return s
}

// push queues an answer, unless it is queued already.
func (s *sender) push(a *Answer) {
	if a.queued.Load() || a.queued.Swap(true) {
		return
	}
	q := &s.queues[0]
	if a.feed.byName {
		q = &s.queues[1]
	}
	s.mu.Lock()
	q.push(a)
	s.mu.Unlock()
	s.filled.Signal()
}

// pop waits for an answer, and returns nil once the sender has stopped.
func (s *sender) pop() *Answer {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.queues == [2]queue{} && !s.stopped {
		s.filled.Wait()
	}
	if s.stopped {
		return nil
	}
	if s.queues[1-s.last].first != nil {
		s.last = 1 - s.last
	}
	a := s.queues[s.last].pop()
	a.queued.Store(false)
	return a
}

func (s *sender) work(hasOnlyCore bool) {
	rested := time.Now()
	for a := s.pop(); a != nil; a = s.pop() {
		sent := a.turn()
		if sent > 0 {
			s.link.SentBulk(a.stream.Socket(), sent)
			s.link.AwaitRoomForBulk(0) // the workers are few, and may have nothing more to send
		}
		if time.Since(rested) < workFor {
			continue
		}
		if hasOnlyCore {
			time.Sleep(restFor)
		} else {
			runtime.Gosched() // for the goroutines that the turns have woken
		}
		rested = time.Now()
	}
}
