package scenario

import (
	"errors"
	"fmt"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// confineToOneCore makes processes share the last core that the first of them may use, until free is called.
func confineToOneCore(processes []Process) (free func(), err error) {
	var all, one unix.CPUSet
	if err := unix.SchedGetaffinity(processes[0].PID, &all); err != nil {
		return func() {}, err
	}
	for core, left := 0, all.Count(); left > 0; core++ {
		if all.IsSet(core) {
			one.Zero()
			one.Set(core)
			left--
		}
	}
	// Twice, for the threads that were started meanwhile by threads not yet confined.
	err = errors.Join(setCores(processes, &one), setCores(processes, &one))
	return func() { _ = setCores(processes, &all) }, err // one that has ended needs no freeing
}

func setCores(processes []Process, cores *unix.CPUSet) (failures error) {
	for _, p := range processes {
		threads, err := procfs.AllThreads(p.PID)
		for _, thread := range threads {
			if failed := unix.SchedSetaffinity(thread.PID, cores); !errors.Is(failed, unix.ESRCH) {
				err = errors.Join(err, failed)
			}
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("choose the cores of %s: %w", p.ID, err))
		}
	}
	return failures
}
