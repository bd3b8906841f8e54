package disk

import (
	"sync/atomic"
	"time"
)

// A spacing makes a flood's log sync seldom while its disk keeps stalling. A disk may limit operations, which
// fewer bytes do not spare. Since a log then only writes more at a time, it costs little if the stalls have another cause.
// It lives in shared memory, and reads no clock.
type spacing struct {
	stalledAt, spacedAt atomic.Int64 // when the last stall ended, and when syncs were last set apart
}

const (
	// A critical sync that takes stallLength is a stall. Those that come stallsWithin apart are too few to reach the p99.
	stallLength  = 80 * time.Millisecond
	stallsWithin = 15 * time.Second
	spacedFor    = time.Minute

	// Spaced syncs are as far apart as their bytes take at floodRate, up to longestGap. So a log that writes less
	// goes on as it did, and one that writes more gathers ever more, until it syncs once in longestGap.
	floodRate  = 256 << 10
	longestGap = 20 * time.Millisecond
	// A sync of unspacedBytes does not wait, so that spacing sets no limit on bytes.
	unspacedBytes = 1 << 20
)

// stalled notes a stall that has just ended. Syncs are spaced from the second in a short time, or the first after they last were.
func (s *spacing) stalled(now time.Time, took time.Duration) {
	at := now.UnixNano()
	sinceStall, sinceSpaced := time.Duration(at-s.stalledAt.Swap(at)), time.Duration(at-s.spacedAt.Load()).Abs()
	again := sinceStall >= took && sinceStall < stallsWithin // every critical replica reports the same stall
	if sinceSpaced >= spacedFor && (again || sinceSpaced < spacedFor+stallsWithin) {
		s.spacedAt.Store(at)
	}
}

// gap returns how long after its last sync a bulk log may sync so many bytes.
func (s *spacing) gap(now time.Time, bytes int64) time.Duration {
	if bytes >= unspacedBytes || time.Duration(now.UnixNano()-s.spacedAt.Load()).Abs() >= spacedFor {
		return 0
	}
	return min(time.Duration(bytes)*time.Second/floodRate, longestGap)
}
