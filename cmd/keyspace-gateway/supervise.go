package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"example.com/keyspace.git/internal/host/pulse"
)

// errSaid stands for an error that the serving process has printed.
var errSaid = errors.New("the serving process has failed")

// supervise runs this command again in a process that serves, and replaces that whenever it freezes, since
// client-go would stay with it for 45 s. If it ends in any other way, so does this one. See journal/gateway-faults.md.
func supervise(ctx context.Context, log *slog.Logger) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	runtime.LockOSThread() // for DieWithParent
	defer runtime.UnlockOSThread()
	var watchdog pulse.Watchdog
	for ctx.Err() == nil {
		cmd := exec.CommandContext(ctx, program, os.Args[1:]...)
		cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = os.Stdout, os.Stderr, pulse.DieWithParent()
		cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
		switch frozen, err := watchdog.Run(context.WithoutCancel(ctx), cmd, log, func(*os.Process) {}); {
		case frozen:
		case cmd.ProcessState == nil || !cmd.ProcessState.Exited():
			return fmt.Errorf("the serving process: %w", err)
		case cmd.ProcessState.Success():
			return nil
		default:
			return errSaid
		}
	}
	return nil
}
