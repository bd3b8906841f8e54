package poll

import (
	"time"

	"golang.org/x/sys/unix"
)

func progressOf(file int) (Progress, bool) {
	info, err := unix.GetsockoptTCPInfo(file, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return Progress{}, false
	}
	inFlight := max(int64(info.Bytes_sent-info.Bytes_retrans-info.Bytes_acked), 0)
	return Progress{
		Acknowledged: int64(info.Bytes_acked), Pending: inFlight + int64(info.Notsent_bytes),
		Silence: time.Duration(info.Last_ack_recv) * time.Millisecond, ShortestTrip: time.Duration(info.Min_rtt) * time.Microsecond,
	}, true
}
