//go:build !race

package quick

import (
	"syscall"
	"unsafe"
)

// ReadNow is one system call, on a file that never blocks.
func ReadNow(fd uintptr, p []byte) (int, error) { return rawCall(syscall.SYS_READ, fd, p) }

// WriteNow is one system call, on a file that never blocks.
func WriteNow(fd uintptr, p []byte) (int, error) { return rawCall(syscall.SYS_WRITE, fd, p) }

func rawCall(call, fd uintptr, p []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
