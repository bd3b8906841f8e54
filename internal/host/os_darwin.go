package host

import "syscall"

// dieWithParent is nothing here: macOS has no such signal.
func dieWithParent() *syscall.SysProcAttr { return nil }

func lowerPriority(by int) error {
	nice, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
	if err != nil {
		return err
	}
	return syscall.Setpriority(syscall.PRIO_PROCESS, 0, nice+by)
}
