package listgate

import (
	"runtime"
	"testing"
)

// TestMain keeps to one thread. In Go 1.26 all timers of a synctest bubble share one context of the race detector,
// which crashes if two threads select on timers that are due.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	m.Run()
}
