package quick

import "golang.org/x/sys/unix"

// Resent returns how many segments the system has had to send again. One that then arrived twice was not lost, and does not count.
func (s *Socket) Resent() (segments uint32) {
	_ = s.raw.Control(func(fd uintptr) { // a closed socket has none
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			segments = info.Total_retrans - min(info.Dsack_dups, info.Total_retrans)
		}
	})
	return segments
}
