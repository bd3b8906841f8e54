//go:build !linux

package arena

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

func advisePageSize([]byte, bool) {}

func makeResident([]byte) {}

// dropPages maps fresh pages over the old, since advice alone may leave them resident.
func dropPages(memory []byte) error {
	_, err := unix.MmapPtr(-1, 0, unsafe.Pointer(&memory[0]), uintptr(len(memory)),
		unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_FIXED)
	return err
}
