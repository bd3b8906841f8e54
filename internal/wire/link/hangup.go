package link

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// HungUp reports whether the connection is closed or the peer has closed its
// end, even if frames that it sent earlier are still unread.
func (c *Conn) HungUp() bool {
	raw, err := c.socket.(syscall.Conn).SyscallConn()
	if err != nil {
		return true
	}
	hungUp := false
	err = raw.Control(func(fd uintptr) {
		fds := []unix.PollFd{{Fd: int32(fd), Events: pollHangUp}}
		n, _ := unix.Poll(fds, 0)
		hungUp = n > 0
	})
	return hungUp || err != nil
}
