package fleet

import (
	"errors"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may wake a process that startWithLateTimers has started.
const timerSlack = time.Millisecond

// startWithLateTimers saves a quarter of a crew's CPU. Whenever a Go process wakes, its runtime's monitor polls every 20 µs
// for a while, and dozens of crews each wake hundreds of times a second. See journal/what-the-drills-nodes-cost.md.
//
// A process inherits the slack from the thread that starts it, and could not set it for the threads that its runtime already has.
func startWithLateTimers(cmd *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	if err != nil {
		return err
	}
	const threadsDefault = 0
	return errors.Join(cmd.Start(), unix.Prctl(unix.PR_SET_TIMERSLACK, threadsDefault, 0, 0, 0))
}
