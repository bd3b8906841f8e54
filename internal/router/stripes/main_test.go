package stripes

import (
	"os"
	"runtime"
	"testing"
)

// With the race detector, Go 1.26 can crash when a fake clock's timers fall due together on several threads.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	os.Exit(m.Run())
}
