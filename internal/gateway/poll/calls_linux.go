package poll

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// These system calls never wait, so like package quick's they are made without telling Go's scheduler, whose monitor they would wake.

// readyNow fills events, and returns how many there are.
func readyNow(queue int, events []unix.EpollEvent) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(queue), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 { // only a signal makes it fail
		return 0
	}
	return int(n)
}

func delayAcks(file int) {
	var off int32
	// Without it the socket still works.
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(file), unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&off)), unsafe.Sizeof(off), 0)
}

func tcpInfo(file int) (info unix.TCPInfo, ok bool) {
	size := uint32(unix.SizeofTCPInfo)
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(file), unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info, errno == 0
}
