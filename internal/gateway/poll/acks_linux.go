package poll

import "golang.org/x/sys/unix"

func delayAcks(file int) {
	_ = unix.SetsockoptInt(file, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) // without it the socket still works
}
