package replica

import (
	"context"
	"iter"
	"sync"
)

// A mailbox passes jobs to one worker without making the sender wait.
// Its senders, or Raft's own limits on bytes in flight, bound what it holds.
type mailbox[T any] struct {
	mu    sync.Mutex
	items []T
	wake  chan struct{}
}

func newMailbox[T any]() *mailbox[T] { return &mailbox[T]{wake: make(chan struct{}, 1)} }

func (m *mailbox[T]) put(item T) {
	m.mu.Lock()
	m.items = append(m.items, item)
	m.mu.Unlock()
	signal(m.wake)
}

// batches yields all that has gathered since the last turn, until ctx ends.
func (m *mailbox[T]) batches(ctx context.Context) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		var taken []T
		for {
			select {
			case <-ctx.Done():
				return
			case <-m.wake:
			}
			clear(taken)
			m.mu.Lock()
			taken, m.items = m.items, taken[:0]
			m.mu.Unlock()
			if len(taken) > 0 && !yield(taken) {
				return
			}
		}
	}
}

func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
