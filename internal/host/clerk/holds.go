package clerk

import (
	"cmp"
	"net/http"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/host/adminserver"
	"example.com/keyspace.git/internal/wire/pause"
)

// Invariant: a command gives its Hold up before the controller ends it. The command does so after 10 s without a byte.
// Only a leader writes those, it counts as one for 2.5 s after its quorum, and its successor waits for longer than both together.
// A connection that closes sooner was closed by the command's machine, or is seen to end there too.
const (
	holdBeat    = 500 * time.Millisecond
	firstAttach = 15 * time.Second
	nextAttach  = time.Second
)

// holds knows whether the command that has the Hold is connected.
type holds struct {
	mu        sync.Mutex
	attached  map[string]int // by operation, since the controller may still ask about the last when the next has begun
	operation string
	lapses    time.Time // if it has none attached by then
}

// note adds to the connections of an operation's command, and reports whether it has been abandoned.
func (h *holds) note(operation string, more int) (abandoned bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.attached == nil {
		h.attached = map[string]int{}
	}
	if h.attached[operation] += more; h.attached[operation] == 0 {
		delete(h.attached, operation)
	}
	switch {
	case operation != h.operation && more < 0:
		return false
	case operation != h.operation:
		h.operation, h.lapses = operation, time.Now().Add(firstAttach)
	case more < 0:
		h.lapses = time.Now().Add(nextAttach)
	}
	return h.attached[operation] == 0 && time.Now().After(h.lapses)
}

// reprieve gives the command time to find a machine that has not been leading.
func (h *holds) reprieve() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lapses = time.Now().Add(firstAttach)
}

func (h *holds) isDetached(operation string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.attached[operation] == 0
}

// isLapsing reports whether an operation's command has hung up, and its time to come back is nearly over.
func (h *holds) isLapsing(operation string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return operation == h.operation && h.attached[operation] == 0 && time.Until(h.lapses) <= nextAttach
}

// EndAbandonedHold is for a leader that is about to stop. It waits a moment for the end of a Hold
// whose command has hung up, since its successor could not know that, and would refuse commands for firstAttach.
func (c *Clerk) EndAbandonedHold() {
	for began := time.Now(); c.leads() && time.Since(began) < nextAttach+2*longestPause; time.Sleep(shortestPause) {
		if op := c.Copy().Operation; op.Kind != catalog.Hold || !op.Running() || !c.holds.isLapsing(op.ID) {
			return
		}
	}
}

func (c *Clerk) serveHold(w http.ResponseWriter, r *http.Request) {
	id := r.FormValue("id")
	latest, err := c.awaitTurn(r.Context())
	if err = cmp.Or(err, adminserver.EndIfVanished(r)); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	if op := latest.Operation; op.ID != id || !op.Running() {
		http.Error(w, "the operation has ended", http.StatusConflict)
		return
	}
	c.holds.note(id, 1)
	defer c.holds.note(id, -1)
	for op := latest.Operation; op.ID == id && op.Running(); op = c.Copy().Operation {
		if c.leads() {
			_, _ = w.Write([]byte{'.'}) // a failure ends the request's context
			_ = http.NewResponseController(w).Flush()
		}
		if !pause.For(r.Context(), holdBeat) {
			return
		}
	}
}

func (c *Clerk) leads() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.node.Leads(time.Since(c.began))
}
