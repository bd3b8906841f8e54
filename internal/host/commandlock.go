package host

import (
	"net/http"
	"sync"
)

// A commandLock is this supervisor's part of an adminapi.Lock. One command
// may hold it several times over, since `keyspace up` answers for all its machines.
type commandLock struct {
	mu     sync.Mutex
	holder string
	holds  int
}

// ServeHTTP holds the lock for as long as the reply is being read.
func (c *commandLock) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !c.take(r.FormValue("holder")) {
		http.Error(w, "another command is changing the cluster", http.StatusConflict)
		return
	}
	defer c.release()
	if http.NewResponseController(w).Flush() == nil {
		<-r.Context().Done()
	}
}

func (c *commandLock) take(holder string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.holds > 0 && (holder == "" || holder != c.holder) {
		return false
	}
	c.holder = holder
	c.holds++
	return true
}

func (c *commandLock) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.holds--
}

func (c *commandLock) held() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.holds > 0
}
