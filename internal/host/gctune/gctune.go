// Package gctune paces the garbage collector of a long-running process.
package gctune

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// LeastHeadroom is the garbage that most processes may make between collections.
	LeastHeadroom = 128 << 20
	// A large replica's heap is mostly log entries, which hold no pointers, so a collection
	// costs it little and room for garbage would be a good part of its memory.
	largeReplicaHeadroom = 32 << 20
)

// A heap is allowed to double only while that takes no more than ampleHeadroom. A larger
// one, such as a router's with a million watches, gets that or largeHeapPercent of itself.
const (
	ampleHeadroom    = 256 << 20
	largeHeapPercent = 50
)

// Start keeps the heap's room for garbage at a part of the live heap,
// but never below a fixed size. A fixed GOGC would collect a small heap
// hundreds of times a second, or double a large one. A GOGC in the environment wins.
// largeReplica says that the process is among those that take most of the machine's memory.
func Start(largeReplica bool) {
	if os.Getenv("GOGC") != "" {
		return
	}
	least := room{LeastHeadroom, 100}
	if largeReplica {
		least = room{largeReplicaHeadroom, 25}
	}
	retune(least, 0)
}

// A room for garbage is so many bytes, or so many percent of the live heap if that is more.
type room struct {
	bytes   uint64
	percent int
}

// retune runs again after every collection.
func retune(least room, current int) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(live)
	percent := gcPercent(least, live[0].Value.Uint64()+live[1].Value.Uint64())
	if percent*10 < current*9 || percent*10 > current*11 { // each change stops the world
		debug.SetGCPercent(percent)
		current = percent
	}
	runtime.AddCleanup(new(*byte), func(current int) { retune(least, current) }, current)
}

func gcPercent(least room, liveBytes uint64) int {
	const smallestHeap = 4 << 20 // the runtime treats smaller ones as this size
	percentOfLive := func(bytes uint64) int { return int(100 * bytes / max(liveBytes, smallestHeap)) }
	return max(percentOfLive(least.bytes), min(least.percent, max(largeHeapPercent, percentOfLive(ampleHeadroom))))
}
