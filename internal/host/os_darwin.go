package host

import "syscall"

// dieWithParent is nothing here: macOS has no such signal.
func dieWithParent() *syscall.SysProcAttr { return nil }
