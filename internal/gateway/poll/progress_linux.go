package poll

import "time"

func progressOf(file int) (Progress, bool) {
	info, ok := tcpInfo(file)
	if !ok {
		return Progress{}, false
	}
	inFlight := max(int64(info.Bytes_sent-info.Bytes_retrans-info.Bytes_acked), 0)
	return Progress{
		Acknowledged: int64(info.Bytes_acked), Pending: inFlight + int64(info.Notsent_bytes),
		Silence: time.Duration(info.Last_ack_recv) * time.Millisecond, ShortestTrip: time.Duration(info.Min_rtt) * time.Microsecond,
	}, true
}
