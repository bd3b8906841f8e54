package fleet

import (
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
)

const (
	// A crew collects its garbage when it has filled this much memory, and so much more for each node without pods.
	leastHeapBytes, heapBytesEach = 32 << 20, 768 << 10
	// With pods it gets so many times what its watches take. Their number depends on the mounts, and a rollout may double it.
	// With too little it would collect without a pause.
	roomToGrow = 5
)

func liveBytes() int {
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return int(memory.HeapInuse + memory.StackInuse)
}

// prepareHeap touches all the memory that the crew will use, which a kubelet that has run for a while has done too.
// It leaves a random part of it as garbage, so that the crews do not collect together.
func prepareHeap(size int) {
	free := size - liveBytes()
	debug.SetGCPercent(-1)
	touched := make([]byte, free)
	for i := 0; i < free; i += os.Getpagesize() {
		touched[i] = 1
	}
	runtime.GC()
	debug.SetMemoryLimit(int64(size))
	runtime.KeepAlive(make([]byte, rand.N(free*2/3)))
}
