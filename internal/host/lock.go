package host

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
)

const (
	lockPoll = 20 * time.Millisecond
	// lockTimeout covers a predecessor that was just killed: it keeps its lock and its ports
	// until the kernel has taken its memory apart.
	lockTimeout = 2 * time.Second
)

// lockProcess makes the caller the one process with that ID until it exits.
// This is a POSIX record lock, the only kind whose holder can be asked for, so
// the holder must not open the file again: any close would release it.
func (d dir) lockProcess(id string) (*os.File, error) {
	f, err := acquire(d.lockFile(id), func(fd uintptr) error {
		return syscall.FcntlFlock(fd, syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK})
	})
	if errors.Is(err, errLocked) {
		return nil, fmt.Errorf("%s is already running, as pid %d", id, d.pid(id))
	}
	return f, err
}

// lockSupervisor makes the caller the directory's one supervisor until it closes the file.
func (d dir) lockSupervisor() (*os.File, error) {
	f, err := acquire(d.path("run", "supervisor"), func(fd uintptr) error {
		return syscall.Flock(int(fd), syscall.LOCK_EX|syscall.LOCK_NB)
	})
	if errors.Is(err, errLocked) {
		return nil, fmt.Errorf("another `keyspace up` or `keyspace host` is running on %s", d)
	}
	return f, err
}

var errLocked = errors.New("locked by another process")

func acquire(name string, try func(fd uintptr) error) (*os.File, error) {
	f, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE, privateFile)
	if err != nil {
		return nil, err
	}
	for start := time.Now(); ; time.Sleep(lockPoll) {
		switch err := try(f.Fd()); {
		case err == nil:
			return f, nil
		case !errors.Is(err, syscall.EAGAIN) && !errors.Is(err, syscall.EACCES):
			return nil, errors.Join(fmt.Errorf("lock %s: %w", name, err), f.Close())
		case time.Since(start) > lockTimeout:
			return nil, errors.Join(errLocked, f.Close())
		}
	}
}

// pid returns the process that runs under an ID, paused or not, or 0 if none does.
func (d dir) pid(id string) int {
	f, err := os.Open(d.lockFile(id))
	if err != nil {
		return 0 // it has never run
	}
	defer f.Close()
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if syscall.FcntlFlock(f.Fd(), syscall.F_GETLK, &lock) != nil || lock.Type == syscall.F_UNLCK {
		return 0
	}
	return max(int(lock.Pid), 0) // never a value that kill takes for a group
}
