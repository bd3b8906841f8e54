//go:build !linux || race

package quick

import "syscall"

// The race detector learns from these calls that a read follows its write.

// ReadNow is one system call, on a file that never blocks.
func ReadNow(fd uintptr, p []byte) (int, error) { return syscall.Read(int(fd), p) }

// WriteNow is one system call, on a file that never blocks.
func WriteNow(fd uintptr, p []byte) (int, error) { return syscall.Write(int(fd), p) }
