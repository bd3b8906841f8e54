package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// dirVariable tells the enclosed process that it is that, and where its directory is.
const dirVariable = "KEYSPACE_RIG_DIR"

// Enclose calls run with a temporary directory, in a copy of this process that has namespaces of its own.
// In the first process it returns once all that the copy started is gone, and says whether the copy exited with a failure.
func Enclose(ctx context.Context, run func(dir string) error) (failed bool, err error) {
	if dir := os.Getenv(dirVariable); dir != "" && os.Getpid() == 1 {
		return false, run(dir)
	}
	program, err := os.Executable()
	if err != nil {
		return false, err
	}
	dir, err := os.MkdirTemp("", "keyspace-rig-")
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	cmd := exec.CommandContext(ctx, program, os.Args[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), dirVariable+"="+dir), os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWPID | unix.CLONE_NEWNET, Unshareflags: unix.CLONE_NEWNS, Pdeathsig: unix.SIGKILL}
	runtime.LockOSThread() // the signal comes when the thread that started it ends
	defer runtime.UnlockOSThread()
	if err := cmd.Start(); err != nil {
		return false, fmt.Errorf("make the rig's namespaces, which takes root: %w", err)
	}
	switch err := cmd.Wait(); {
	case ctx.Err() != nil:
		return false, errors.New("interrupted")
	case err != nil && cmd.ProcessState.Exited():
		return true, nil
	default:
		return false, err
	}
}

// mountProc makes /proc show the rig's processes, by the numbers that they have among themselves.
func mountProc() error {
	return os.NewSyscallError("mount /proc", unix.Mount("proc", "/proc", "proc", 0, ""))
}

func mountDisk(dir string, mib int) error {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	return os.NewSyscallError("mount a disk", unix.Mount("tmpfs", dir, "tmpfs", 0, fmt.Sprintf("size=%dm,mode=700", mib)))
}

func ownCores() (cores []int, err error) {
	var set unix.CPUSet
	err = unix.SchedGetaffinity(0, &set)
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, err
}

func (m *machine) isolateThread() error {
	var set unix.CPUSet
	for _, core := range m.cores {
		set.Set(core)
	}
	m.thread = unix.Gettid()
	return errors.Join(unix.Unshare(unix.CLONE_NEWNET), unix.SchedSetaffinity(0, &set))
}
