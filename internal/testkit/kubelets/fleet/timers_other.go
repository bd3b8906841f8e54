//go:build !linux

package fleet

import "os/exec"

// startWithLateTimers can make timers late only on Linux.
func startWithLateTimers(cmd *exec.Cmd) error { return cmd.Start() }
