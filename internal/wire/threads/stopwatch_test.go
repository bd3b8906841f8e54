package threads

import (
	"runtime"
	"testing"
	"time"
)

func TestAStopwatchCountsWorkAndNotWaiting(t *testing.T) {
	const pieces, each = 32, time.Millisecond
	var s Stopwatch
	var counted time.Duration
	began := time.Now()
	for range pieces {
		counted += s.Time(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			start, before := time.Now(), threadTime()
			for threadTime()-before < each {
				continue
			}
			time.Sleep(max(30*each-time.Since(start), 0)) // so that busy cores leave the pieces alike
		})
	}
	if counted < pieces*each/4 || counted > time.Since(began)/4 {
		t.Errorf("it counted %v for %v of work in %v", counted, pieces*each, time.Since(began))
	}
}
