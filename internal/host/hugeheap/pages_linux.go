package hugeheap

import (
	"bytes"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const smallBytes = 4 << 10

// allowed is false where the operator has turned huge pages off, which collapse would disregard.
func allowed() bool {
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return err == nil && !bytes.Contains(setting, []byte("[never]")) && os.Getpagesize() == smallBytes
}

func nearlyResident(address uintptr) bool {
	var resident [hugeBytes / smallBytes]byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, address, hugeBytes, uintptr(unsafe.Pointer(&resident)))
	return errno == 0 && bytes.Count(resident[:], []byte{1}) >= len(resident)*3/4
}

// collapse changes no byte of the memory. A kernel before 6.1 refuses, which costs only speed.
func collapse(address, bytes uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, bytes, unix.MADV_COLLAPSE)
}
