package share

import (
	"os/exec"
	"testing"
)

func TestAProcessInheritsLooseTimers(t *testing.T) {
	var slack []byte
	err := WithLooseTimers(func() (err error) {
		slack, err = exec.CommandContext(t.Context(), "cat", "/proc/self/timerslack_ns").Output()
		return err
	})
	if err != nil || string(slack) != "300000\n" {
		t.Errorf("its slack is %q ns: %v", slack, err)
	}
}
