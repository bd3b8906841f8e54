package quick

import (
	"time"

	"golang.org/x/sys/unix"
)

// tcpInfo is zero for a closed socket.
func (s *Socket) tcpInfo() (info unix.TCPInfo) {
	_ = s.raw.Control(func(fd uintptr) {
		if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *got
		}
	})
	return info
}

// Resent returns how many segments the system has had to send again. One that then arrived twice was not lost, and does not count.
func (s *Socket) Resent() (segments uint32) {
	info := s.tcpInfo()
	return info.Total_retrans - min(info.Dsack_dups, info.Total_retrans)
}

// SteadyTrip returns the part of the round trip that does not vary, as queues and busy cores make it do.
func (s *Socket) SteadyTrip() time.Duration { return steadyTrip(s.tcpInfo()) }

func steadyTrip(info unix.TCPInfo) time.Duration {
	return time.Duration(max(info.Rtt-min(2*info.Rttvar, info.Rtt), min(info.Min_rtt, info.Rtt))) * time.Microsecond
}

// QueueDelay returns about how long a byte that was written now would wait behind others, in this socket and in the network.
func (s *Socket) QueueDelay() time.Duration {
	info := s.tcpInfo()
	inNetwork := time.Duration(info.Rtt-min(info.Min_rtt, info.Rtt)) * time.Microsecond
	if info.Delivery_rate == 0 {
		return inNetwork
	}
	return inNetwork + time.Duration(info.Notsent_bytes)*time.Second/time.Duration(info.Delivery_rate)
}
