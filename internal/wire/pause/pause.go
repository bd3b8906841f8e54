// Package pause is the wait between the rounds of a loop that polls or retries.
package pause

import (
	"context"
	"time"
)

// For waits for d, and returns false if ctx ends first.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

var processBegan = time.Now()

// ToBeat returns the time until the process is next a whole number of periods old. Waking a process costs more than
// most of its chores do, so loops that wait this long share their wake-ups.
func ToBeat(period time.Duration) time.Duration { return period - time.Since(processBegan)%period }
