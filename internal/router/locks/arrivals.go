package locks

import (
	"context"
	"sync"
	"time"
)

// mostArriving bounds the calls of one connection that are taking their places in one shard's lines.
// The steps of all calls share one pipe, in which a crowd's would otherwise come before everyone else's.
const mostArriving = 8

// longestTurn keeps a line that cannot be read from holding up the others.
const longestTurn = 2 * time.Second

// arrivals has the other calls wait their turn.
type arrivals struct {
	mu    sync.Mutex
	doors map[source]*door
}

type source struct {
	connection uint64
	shard      string
}

type door struct {
	turns chan struct{}
	calls int // that have a turn, or wait for one
}

// enter returns a function that ends the turn, and may be called again.
func (a *arrivals) enter(ctx context.Context, from source) (leave func(), err error) {
	d := a.count(from, 1)
	select {
	case d.turns <- struct{}{}:
		return sync.OnceFunc(func() { <-d.turns; a.count(from, -1) }), nil
	case <-ctx.Done():
		a.count(from, -1)
		return nil, ctx.Err()
	}
}

func (a *arrivals) count(from source, more int) *door {
	a.mu.Lock()
	defer a.mu.Unlock()
	d := a.doors[from]
	if d == nil {
		d = &door{turns: make(chan struct{}, mostArriving)}
		a.doors[from] = d
	}
	if d.calls += more; d.calls == 0 {
		delete(a.doors, from)
	}
	return d
}
