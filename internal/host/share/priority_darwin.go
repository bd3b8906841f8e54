package share

import "syscall"

func lowerPriority(by int) error {
	nice, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
	if err != nil {
		return err
	}
	return syscall.Setpriority(syscall.PRIO_PROCESS, 0, nice+by)
}

func shortenSlices() error { return nil }
