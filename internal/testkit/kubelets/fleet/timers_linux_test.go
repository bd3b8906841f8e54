package fleet

import (
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"strings"
	"testing"
)

func TestOnlyTheProcessThatIsMeantToHasLateTimers(t *testing.T) {
	runtime.LockOSThread() // so that one thread starts all three
	defer runtime.UnlockOSThread()
	slackWith := func(start func(*exec.Cmd) error) string {
		var out strings.Builder
		cmd := exec.Command("cat", "/proc/self/timerslack_ns")
		cmd.Stdout = &out
		err := errors.Join(start(cmd), cmd.Wait())
		if err != nil {
			t.Fatal(err)
		}
		return strings.TrimSpace(out.String())
	}
	before, late, after := slackWith((*exec.Cmd).Start), slackWith(startWithLateTimers), slackWith((*exec.Cmd).Start)
	if late != fmt.Sprint(timerSlack.Nanoseconds()) || after != before {
		t.Errorf("the processes' timers may be %s, %s and %s ns late", before, late, after)
	}
}
