//go:build !linux || race

package quick

import "syscall"

// The race detector learns from these calls that a read follows its write.

func readNow(fd uintptr, p []byte) (int, error)  { return syscall.Read(int(fd), p) }
func writeNow(fd uintptr, p []byte) (int, error) { return syscall.Write(int(fd), p) }
