// Package rounds lets many callers share a question whose answer must be newer than each of them.
package rounds

import (
	"context"
	"sync"
)

// An Asker asks one question at a time, each for all callers that arrived since the last began.
type Asker[T any] struct {
	wake     chan struct{}
	mu       sync.Mutex
	upcoming *Round[T]
}

// A Round is one asking.
type Round[T any] struct {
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
		a.upcoming = &Round[T]{Done: make(chan struct{})}
		a.wake <- struct{}{} // Run has taken the last one
	}
	return a.upcoming
}

// Run calls ask for each round, until ctx ends.
func (a *Asker[T]) Run(ctx context.Context, ask func() T) {
	for {
		select {
		case <-a.wake:
		case <-ctx.Done():
			return
		}
		a.mu.Lock()
		round := a.upcoming
		a.upcoming = nil
		a.mu.Unlock()
		round.Answer = ask()
		close(round.Done)
	}
}
