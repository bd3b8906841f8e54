// Package admission is flow control: it decides in what order a shard takes requests, and which it refuses for now.
//
// A request has a Ticket: a priority level, a flow within the level, and a cost. A router holds writes in a
// Queue, which shares a shard out between levels and flows, and sends them while the leader's Credit allows.
//
// Both take the time as an input, have no goroutines, and need the caller's lock, except for Queue.Bars.
package admission

import (
	"fmt"
	"sync/atomic"
	"time"
)

// A Level is a class of requests with a share of the shard that other levels cannot take.
type Level uint8

// The levels. levelPolicies says what each means.
const (
	System   Level = iota // health, compaction and Keyspace's own housekeeping
	Critical              // node liveness and the control plane's leader elections
	High
	Normal
	Bulk
	Levels = int(iota) // how many there are
)

// A levelPolicy is all that a level means.
type levelPolicy struct {
	name  string
	share int64 // backlogged levels are served in these proportions
	// A reserved level may use a Grant's reserve. It refuses requests only when it is full or they have waited too long.
	reserved bool
	// An impatient level also counts as overloaded when its backlog keeps growing.
	impatient bool
}

var levelPolicies = [Levels]levelPolicy{
	System:   {name: "system", share: 8, reserved: true},
	Critical: {name: "critical", share: 16, reserved: true},
	High:     {name: "high", share: 8},
	Normal:   {name: "normal", share: 4},
	Bulk:     {name: "bulk", share: 1, impatient: true},
}

// LevelNames returns the names of the levels, in order.
func LevelNames() (names []string) {
	for _, p := range levelPolicies {
		names = append(names, p.name)
	}
	return names
}

func (l Level) String() string { return levelPolicies[l].name }

// A Flow identifies those requests of a level that count as one tenant's.
type Flow uint64

// A Ticket is all that admission knows of a request.
type Ticket struct {
	Level Level
	// Regular marks the renewal of a key that renews as a node does.
	Regular bool
	// Late marks a request that has waited in its socket. See LateAfter.
	Late bool
	Step Step
	Flow Flow
	Cost int
}

// A Step is a request's place in the update of a key. The zero Step is that of a request which stands alone.
type Step uint8

// The steps.
const (
	Get  Step = iota + 1 // may be followed by a swap
	Swap                 // may follow a get
)

// WorkCost is the fixed work of handling a request, expressed in bytes.
const WorkCost = 256

// Cost returns the cost of a request of the given size in bytes.
func Cost(size int) int { return size + WorkCost }

// A RefusedError says that a request was shed, and when to try it again.
type RefusedError struct{ RetryAfter time.Duration }

func (e *RefusedError) Error() string {
	return fmt.Sprintf("too many requests: retry after %v", e.RetryAfter)
}

// Hints spreads retry hints, so that clients that were refused together do not return together.
type Hints struct{ phase atomic.Uint32 }

// around returns the next of a sequence that covers half to one and a half times d evenly.
func (h *Hints) around(d time.Duration) time.Duration {
	const goldenRatio = 0x9e3779b9
	return d/2 + time.Duration(float64(d)*float64(h.phase.Add(goldenRatio))/(1<<32))
}

// Retry returns a time after which to try a request again that was refused for overload.
func (h *Hints) Retry() time.Duration { return h.around(retryHint) }

var sharedHints Hints

// Hint returns a time after which to retry, whose mean is d.
func Hint(d time.Duration) time.Duration { return sharedHints.around(d) }
