package router

import (
	"sync"

	"example.com/keyspace.git/internal/wire/rpc"
)

// streamCharges count a stream's memory against its connection, for goroutines that may outlast its handler.
type streamCharges struct {
	mu     sync.Mutex
	stream *rpc.Stream // nil once the handler has returned, which gives everything back
}

// take counts nothing if it reports false.
func (c *streamCharges) take(bytes int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stream != nil && !c.stream.Charge(bytes) {
		c.stream.Charge(-bytes)
		return false
	}
	return c.stream != nil
}

func (c *streamCharges) giveBack(bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stream != nil {
		c.stream.Charge(-bytes)
	}
}

func (c *streamCharges) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stream = nil
}
