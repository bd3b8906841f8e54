package mvcc

import "sync"

// A Relay has another goroutine work on batches, in order, while its owner fills the next. Batches are used again.
type Relay[T any] struct {
	Batch      *T // the one to fill
	full, free chan *T
	working    sync.WaitGroup
}

// Start must be followed by Finish.
func (r *Relay[T]) Start(work func(*T)) {
	const batches = 4
	full, free := make(chan *T, batches), make(chan *T, batches)
	for range batches {
		free <- new(T)
	}
	r.Batch, r.full, r.free = <-free, full, free
	r.working.Go(func() {
		for batch := range full {
			work(batch)
			free <- batch
		}
	})
}

// Pass hands over the Batch, and waits for another.
func (r *Relay[T]) Pass() {
	r.full <- r.Batch
	r.Batch = <-r.free
}

// Finish hands over the Batch, and waits for all work. Later calls do nothing.
func (r *Relay[T]) Finish() {
	if r.full != nil {
		r.full <- r.Batch
		close(r.full)
		r.full = nil
		r.working.Wait()
	}
}
