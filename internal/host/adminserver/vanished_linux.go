package adminserver

import "golang.org/x/sys/unix"

func limitRetransmission(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(vanishedAfter.Milliseconds())) // every TCP socket takes it
}
