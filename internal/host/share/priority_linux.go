package share

import (
	"errors"
	"os"
	"runtime/metrics"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const maxNice = 19

// lowerPriority makes the whole process nicer.
func lowerPriority(by int) error {
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0) // the system call returns 20 - nice
	if err != nil {
		return err
	}
	nice := min(20-priority+by, maxNice)
	if err := setEachThread(func(id int) error { return unix.Setpriority(unix.PRIO_PROCESS, id, nice) }); err != nil {
		return err
	}
	return lowerAutogroup(nice)
}

// shortenSlices has the process's threads take a core as soon as they wake. Niceness alone leaves a thread that runs its whole
// time slice, of some milliseconds, unless the one that wakes has a shorter slice. Kernels before 6.12 ignore the request.
func shortenSlices() error {
	const slice = 200 * time.Microsecond
	return setEachThread(func(id int) error {
		attributes, err := unix.SchedGetAttr(id, 0)
		if err != nil {
			return err
		}
		attributes.Runtime = uint64(slice)
		return unix.SchedSetAttr(id, attributes, 0)
	})
}

// setEachThread is for what belongs to a thread, and what a new thread inherits before the kernel lists it.
// So it goes over the threads until it has seen all that the runtime has begun to make.
func setEachThread(set func(id int) error) error {
	begun := []metrics.Sample{{Name: "/sched/threads/total:threads"}}
	for {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name()) // the kernel's own numbers
			if err := set(id); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
		if metrics.Read(begun); uint64(len(threads)) >= begun[0].Value.Uint64() {
			return nil
		}
		time.Sleep(time.Millisecond)
	}
}

// lowerAutogroup covers a process that was started in a session of its own.
// With autogroups the kernel shares cores between sessions first, and a
// thread's niceness counts only inside its session. A supervisor's children
// share one session for that reason.
func lowerAutogroup(nice int) (err error) {
	if session, err := unix.Getsid(0); err != nil || session != os.Getpid() {
		return err
	}
	for range 10 { // without root, the whole machine gets one change in 100 ms
		if err = os.WriteFile("/proc/self/autogroup", []byte(strconv.Itoa(nice)), 0); !errors.Is(err, unix.EAGAIN) {
			break
		}
		time.Sleep(110 * time.Millisecond)
	}
	return err
}
