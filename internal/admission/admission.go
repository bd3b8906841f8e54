// Package admission decides which requests a shard takes, in what order, and
// which it refuses with a hint to retry later.
//
// Rules turn a request into a Ticket: a priority level, a flow within the
// level, and a cost. A router holds writes in a Queue, which shares a shard out
// between levels and flows, and sends them while the leader's Window has room.
// Lists and watch catch-up pass a Gate, which bounds the bytes that they hold.
// A Budget keeps a shard within its memory, and Caps are an operator's limits.
//
// Queue and Window take the time as an input, have no goroutines, and need the
// caller's lock. The other types are safe for concurrent use.
package admission

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// A Level is a class of requests with a share of the shard that other levels cannot take.
type Level uint8

// The levels. System and Critical may also use the part of the window that is never lent.
const (
	System   Level = iota // health, compaction and Keyspace's own housekeeping
	Critical              // node liveness and the control plane's leader elections
	High
	Normal
	Bulk
	Levels = int(iota) // how many there are
)

var levelNames = [Levels]string{"system", "critical", "high", "normal", "bulk"}

// levelShares are the proportions in which backlogged levels are served.
var levelShares = [Levels]int64{8, 16, 8, 4, 1}

func (l Level) String() string { return levelNames[l] }

// A Flow identifies those requests of a level that count as one tenant's.
type Flow uint64

// A Ticket is all that admission knows of a request.
type Ticket struct {
	Level Level
	Flow  Flow
	Cost  int
}

// workCost is the fixed work of a request, as the number of bytes that cost as much to handle.
const workCost = 256

// Cost returns the cost of a request of the given size in bytes.
func Cost(size int) int { return size + workCost }

// A RefusedError says that a request was shed, and when to try it again.
type RefusedError struct{ RetryAfter time.Duration }

func (e *RefusedError) Error() string {
	return fmt.Sprintf("too many requests: retry after %v", e.RetryAfter)
}

// jitter spreads a retry hint over half to one and a half times d, so that
// clients that were refused together do not return together.
func jitter(d time.Duration) time.Duration { return d/2 + rand.N(d) }
