package fleet

import (
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
)

// A crew collects its garbage when it has filled this much memory, and so much more for each node and each pod.
const leastHeapBytes, heapBytesEach = 32 << 20, 768 << 10

// prepareHeap touches all the memory that the crew will use, which a kubelet that has run for a while has done too.
// It leaves a random part of it as garbage, so that the crews do not collect together.
func prepareHeap(nodesAndPods int) {
	size := leastHeapBytes + nodesAndPods*heapBytesEach
	debug.SetGCPercent(-1)
	touched := make([]byte, size)
	for i := 0; i < size; i += os.Getpagesize() {
		touched[i] = 1
	}
	runtime.GC()
	debug.SetMemoryLimit(int64(size))
	runtime.KeepAlive(make([]byte, rand.N(size*2/3)))
}
