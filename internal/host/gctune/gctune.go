// Package gctune paces the garbage collector of a long-running process.
package gctune

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// LeastHeadroom is the garbage that most processes may make between collections.
const LeastHeadroom = 128 << 20

// A heap is allowed to double only while that takes no more than ampleHeadroom. A larger
// one, such as a router's with a million watches, gets that or largeHeapPercent of itself.
const (
	ampleHeadroom    = 256 << 20
	largeHeapPercent = 50
)

// A large replica's heap is mostly log entries, which hold no pointers and cost a collection nothing.
// So while it has little to scan, it gets less than LeastHeadroom, which would be a good part of its memory.
const (
	leastReplicaHeadroom = 32 << 20
	headroomPerScanned   = 6
	replicaPercent       = 25
)

// Start keeps the heap's room for garbage at a part of the live heap,
// but never below a fixed size. A fixed GOGC would collect a small heap
// hundreds of times a second, or double a large one. A GOGC in the environment wins.
// largeReplica says that the process is among those that take most of the machine's memory.
func Start(largeReplica bool) {
	if os.Getenv("GOGC") == "" {
		retune(largeReplica, 0)
	}
}

// retune runs again after every collection.
func retune(largeReplica bool, current int) {
	sizes := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(sizes)
	percent := gcPercent(largeReplica, sizes[0].Value.Uint64()+sizes[1].Value.Uint64(), sizes[2].Value.Uint64())
	if percent*10 < current*9 || percent*10 > current*11 { // each change stops the world
		debug.SetGCPercent(percent)
		current = percent
	}
	// A cleanup would not do. Go 1.26 queues it on a processor, where it stays if GOMAXPROCS falls: see TestTuningGoesOnWhileThreadsComeAndGo.
	runtime.SetFinalizer(new(*byte), func(**byte) { retune(largeReplica, current) })
}

func gcPercent(largeReplica bool, liveBytes, scannedBytes uint64) int {
	const smallestHeap = 4 << 20 // the runtime treats smaller ones as this size
	percentOfLive := func(bytes uint64) int { return int(100 * bytes / max(liveBytes, smallestHeap)) }
	if largeReplica {
		headroom := min(LeastHeadroom, max(leastReplicaHeadroom, headroomPerScanned*scannedBytes))
		return max(percentOfLive(headroom), replicaPercent)
	}
	return max(percentOfLive(LeastHeadroom), min(100, max(largeHeapPercent, percentOfLive(ampleHeadroom))))
}
