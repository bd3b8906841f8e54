package host

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"keyspace/internal/topology"
)

// leastHeadroom is the garbage that any process may make between collections.
const leastHeadroom = 128 << 20

// A heap is allowed to double only while that takes no more than ampleHeadroom. A larger
// one, such as a router's with a million watches, gets that or largeHeapPercent of itself.
const (
	ampleHeadroom    = 256 << 20
	largeHeapPercent = 50
)

// tuneCollector keeps the heap's room for garbage at a part of the live heap,
// but never below leastHeadroom. A fixed GOGC would collect a small heap
// hundreds of times a second, or double a large one. A GOGC in the environment wins.
func tuneCollector(m member) {
	if os.Getenv("GOGC") != "" {
		return
	}
	least := 100
	if m.kind == Replica && m.class != topology.Critical {
		least = 25 // these replicas are most of the machine's memory
	}
	retune(least, 0)
}

// retune runs again after every collection.
func retune(least, current int) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(live)
	percent := gcPercent(least, live[0].Value.Uint64()+live[1].Value.Uint64())
	if percent*10 < current*9 || percent*10 > current*11 { // each change stops the world
		debug.SetGCPercent(percent)
		current = percent
	}
	runtime.AddCleanup(new(*byte), func(current int) { retune(least, current) }, current)
}

func gcPercent(least int, liveBytes uint64) int {
	const smallestHeap = 4 << 20 // the runtime treats smaller ones as this size
	percentOfLive := func(bytes uint64) int { return int(100 * bytes / max(liveBytes, smallestHeap)) }
	return max(percentOfLive(leastHeadroom), min(least, max(largeHeapPercent, percentOfLive(ampleHeadroom))))
}
