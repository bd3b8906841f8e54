package served

import (
	"context"
	"runtime"
	"sync"
	"time"
)

// A sender gives answers their turns, in the order in which they were woken. It uses at most half of the cores, so that
// a change which goes to every node leaves the rest to the Leases, and no Lease waits behind thousands of goroutines.
type sender struct {
	mu          sync.Mutex
	filled      sync.Cond
	first, last *Answer
	stopped     bool
}

const (
	// On a single core, a worker sleeps for restFor after each workFor. Go looks at the network only when a core has nothing else to run.
	workFor, restFor = time.Millisecond, 50 * time.Microsecond
	// turnBytes is how much one answer sends before the next has its turn.
	turnBytes = 64 << 10
)

func startSender(ctx context.Context) *sender {
	s := new(sender)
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
	s.mu.Lock()
	if s.last == nil {
		s.first = a
	} else {
		s.last.nextQueued = a
	}
	s.last = a
	s.mu.Unlock()
	s.filled.Signal()
}

// pop waits for an answer, and returns nil once the sender has stopped.
func (s *sender) pop() *Answer {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.first == nil && !s.stopped {
		s.filled.Wait()
	}
	if s.stopped {
		return nil
	}
	a := s.first
	s.first, a.nextQueued = a.nextQueued, nil
	if s.first == nil {
		s.last = nil
	}
	a.queued.Store(false)
	return a
}

func (s *sender) work(hasOnlyCore bool) {
	rested := time.Now()
	for a := s.pop(); a != nil; a = s.pop() {
		a.turn()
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
