package netpace

import (
	"cmp"
	"math"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func inspect(socket syscall.RawConn) (sample, error) {
	var info *unix.TCPInfo
	var err error
	closed := socket.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	if err = cmp.Or(closed, err); err != nil {
		return sample{}, err
	}
	return sample{
		acknowledged: info.Bytes_acked, inFlight: float64(max(int64(info.Bytes_sent-info.Bytes_retrans-info.Bytes_acked), 0)), segmentBytes: float64(info.Snd_mss),
		unsent: float64(info.Notsent_bytes), roundTrip: time.Duration(info.Rtt) * time.Microsecond, shortest: time.Duration(info.Min_rtt) * time.Microsecond,
	}, nil
}

func limitRate(socket syscall.RawConn, bytesPerSecond float64) (err error) {
	limit := uint64(math.MaxUint64)
	if bytesPerSecond < unlimited {
		limit = uint64(bytesPerSecond)
	}
	closed := socket.Control(func(fd uintptr) {
		err = unix.SetsockoptUint64(int(fd), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, limit)
	})
	return cmp.Or(closed, err)
}
