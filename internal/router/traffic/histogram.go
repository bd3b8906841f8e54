package traffic

import (
	"math"
	"slices"
	"sync/atomic"
	"time"
)

// bounds are the inclusive upper bounds of a Histogram's buckets, but for the last, which has none.
var bounds = [...]time.Duration{
	250 * time.Microsecond, 500 * time.Microsecond, 1 * ms, 2 * ms, 3 * ms, 5 * ms, 7 * ms, 10 * ms, 15 * ms, 25 * ms,
	35 * ms, 50 * ms, 75 * ms, 100 * ms, 250 * ms, 500 * ms, 1000 * ms, 2500 * ms, 5000 * ms, 10_000 * ms,
}

const ms = time.Millisecond

// A Histogram counts latencies.
type Histogram [len(bounds) + 1]uint64

// Add adds other's counts to h.
func (h *Histogram) Add(other Histogram) {
	for i, n := range other {
		h[i] += n
	}
}

// P99 returns the bound of the bucket that holds the 99th percentile, and 0 if
// h is empty. Beyond the greatest bound it returns that bound.
func (h *Histogram) P99() time.Duration {
	var total, seen uint64
	for _, n := range h {
		total += n
	}
	if total == 0 {
		return 0
	}
	for i, bound := range bounds {
		if seen += h[i]; seen >= uint64(math.Ceil(0.99*float64(total))) {
			return bound
		}
	}
	return bounds[len(bounds)-1]
}

type liveHistogram struct {
	buckets [len(Histogram{})]atomic.Uint64
	sum     atomic.Int64 // microseconds: nanoseconds would overflow within weeks of a flood
}

func (h *liveHistogram) add(d time.Duration) {
	i, _ := slices.BinarySearch(bounds[:], d)
	h.buckets[i].Add(1)
	h.sum.Add(d.Microseconds())
}

func (h *liveHistogram) load() (counts Histogram) {
	for i := range counts {
		counts[i] = h.buckets[i].Load()
	}
	return counts
}
