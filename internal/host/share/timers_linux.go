package share

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// WithLooseTimers calls start, and lets the timers of any process that it starts ring a little late.
//
// Each sync of a replica's log wakes Go's monitor thread, which then polls every 20 µs. That took a fifth of the lease shard's CPU.
// A process cannot change this for the monitor itself without root, but it inherits it. See journal/what-a-renewal-costs.md.
func WithLooseTimers(start func() error) error {
	const slack, usual = 300 * time.Microsecond, 0
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	set := func(slack time.Duration) { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) } // a refusal costs only CPU
	set(slack)
	defer set(usual)
	return start()
}
