package replica

import (
	"context"
	"sync"
)

// openReads are those of one connection that may take long, so that their router can call them off.
type openReads struct {
	ctx context.Context // ends with the connection

	mu      sync.Mutex
	cancels map[uint64]context.CancelFunc
}

// begin returns a context that lasts until the read's end.
func (o *openReads) begin(id uint64) context.Context {
	ctx, cancel := context.WithCancel(o.ctx)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.cancels[id] = cancel
	return ctx
}

// end is for a read that has been answered or called off.
func (o *openReads) end(id uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if cancel := o.cancels[id]; cancel != nil {
		cancel()
		delete(o.cancels, id)
	}
}
