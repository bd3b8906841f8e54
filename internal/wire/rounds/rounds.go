// Package rounds lets many callers share a question whose answer must be newer than each of them.
package rounds

import (
	"context"
	"sync"
	"time"
)

// An Asker asks each question for all callers that arrived since the last began.
type Asker[T any] struct {
	wake     chan struct{}
	mu       sync.Mutex
	upcoming *Round[T]
}

// A Round is one asking.
type Round[T any] struct {
	Begun  chan struct{} // closed before the question is asked. Until then it is newer than any caller
	Done   chan struct{} // closed once Answer is set, which it never is after Run has returned
	Answer T
}

// NewAsker returns an Asker that waits for Run.
func NewAsker[T any]() *Asker[T] { return &Asker[T]{wake: make(chan struct{}, 1)} }

// Next returns a round that begins after this call.
func (a *Asker[T]) Next() *Round[T] {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.upcoming == nil {
		a.upcoming = &Round[T]{Begun: make(chan struct{}), Done: make(chan struct{})}
		a.wake <- struct{}{} // Run has taken the last one
	}
	return a.upcoming
}

// Run calls ask for each round, until ctx ends.
func (a *Asker[T]) Run(ctx context.Context, ask func() T) {
	for round := a.begin(ctx); round != nil; round = a.begin(ctx) {
		round.answer(ask())
	}
}

// RunPaced is Run with so many rounds under way at most, which begin a gap apart or more.
func (a *Asker[T]) RunPaced(ctx context.Context, gap func() time.Duration, most int, ask func() T) {
	turn := make(chan struct{}, 1) // to begin the next round
	var beganAt time.Time
	var askers sync.WaitGroup
	begin := func() *Round[T] {
		turn <- struct{}{}
		defer func() { <-turn }()
		time.Sleep(gap() - time.Since(beganAt))
		round := a.begin(ctx)
		beganAt = time.Now()
		return round
	}
	for range most {
		askers.Go(func() {
			for round := begin(); round != nil; round = begin() {
				round.answer(ask())
			}
		})
	}
	askers.Wait()
	close(a.Next().Begun) // which all later callers get
}

// begin waits for a round to have a caller. It returns nil if ctx ends first.
func (a *Asker[T]) begin(ctx context.Context) *Round[T] {
	select {
	case <-a.wake:
	case <-ctx.Done():
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	round := a.upcoming
	a.upcoming = nil
	close(round.Begun)
	return round
}

func (r *Round[T]) answer(answer T) {
	r.Answer = answer
	close(r.Done)
}
