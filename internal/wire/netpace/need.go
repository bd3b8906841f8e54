package netpace

import (
	"sync/atomic"
	"time"
)

// needFor outlasts the step of the socket that has the need.
const needFor = 3 * stepEvery

// A Need is memory that a machine's processes share. It says when a Steady socket there last fell behind because of a queue.
// Others then give way at any queue, however much they would else tolerate.
type Need atomic.Int64

// exchange tells of a socket's own need, and reports whether any has one.
func (n *Need) exchange(own bool, now time.Time) bool {
	if n == nil {
		return false
	}
	at := (*atomic.Int64)(n)
	if own {
		at.Store(now.UnixNano())
	}
	return now.Sub(time.Unix(0, at.Load())).Abs() < needFor
}
