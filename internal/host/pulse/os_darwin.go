package pulse

import "syscall"

// DieWithParent is nothing here: macOS has no such signal.
func DieWithParent() *syscall.SysProcAttr { return nil }
