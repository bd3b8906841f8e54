package adminserver

import "golang.org/x/sys/unix"

func limitRetransmission(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(vanishedAfter.Seconds())) // every TCP socket takes it
}
