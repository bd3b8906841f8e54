// Package debt keeps track of the answers that a server owes, which shows within milliseconds that it has frozen.
package debt

import (
	"sync/atomic"
	"time"
)

var began = time.Now()

// A Debt is one server's. It is safe for concurrent use.
type Debt struct {
	owed  atomic.Int32
	since atomic.Int64 // it last answered, or owed nothing
}

// Add counts a request.
func (d *Debt) Add() {
	if d.owed.Load() == 0 {
		d.since.Store(int64(time.Since(began)))
	}
	d.owed.Add(1)
}

// Settle counts its answer, or its failure.
func (d *Debt) Settle() {
	d.since.Store(int64(time.Since(began)))
	d.owed.Add(-1)
}

// Forgive counts a request whose caller has left. That says nothing of the server, so its silence goes on.
func (d *Debt) Forgive() { d.owed.Add(-1) }

// Owed returns how many answers are owed.
func (d *Debt) Owed() int32 { return d.owed.Load() }

// SilentFor reports whether the server has owed answers for so long, and given none.
func (d *Debt) SilentFor(long time.Duration) bool {
	return d.Owed() > 0 && time.Since(began)-time.Duration(d.since.Load()) >= long
}
