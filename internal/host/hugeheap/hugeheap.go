// Package hugeheap moves a busy process's heap onto huge pages.
//
// A flood's calls are scattered over far more small pages than the processor remembers, and on a virtual machine each that it
// has forgotten takes a walk through two sets of tables. Go asks for no huge pages, and many kernels give them only when asked.
// See journal/huge-pages-for-the-heap.md.
package hugeheap

import (
	"context"
	"runtime/metrics"
	"time"
	"unsafe"

	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/threads"
)

const (
	hugeBytes = 2 << 20

	lookEvery = time.Second
	// A process that uses less of a core than this has too little to gain.
	busyShare = 0.2
	// Whoever touches a page waits while it moves, so only this many do at each look.
	mostPagesMoved = 32
	// Go splits a huge page when it gives back a part of it, so all are tried again after so many looks.
	looksRemembered = 60
)

// first is among the first objects of the heap, which grows upward from there.
var first = onHeap()

//go:noinline
func onHeap() *byte { return new(byte) }

// Keep runs until ctx ends. It moves only what is nearly all resident already, and leaves no advice that would fill in what Go gives back.
func Keep(ctx context.Context) {
	if !allowed() {
		return
	}
	var h heap
	for at, used := time.Now(), threads.CPUTime(); pause.For(ctx, pause.ToBeat(lookEvery)); at, used = time.Now(), threads.CPUTime() {
		if (threads.CPUTime() - used).Seconds() > busyShare*time.Since(at).Seconds() {
			h.look(heapStart(), heapBytes())
		}
	}
}

func heapStart() uintptr { return uintptr(unsafe.Pointer(first)) &^ (hugeBytes - 1) }

func heapBytes() (bytes uintptr) {
	const heap = "/memory/classes/heap/"
	samples := []metrics.Sample{{Name: heap + "objects:bytes"}, {Name: heap + "unused:bytes"}, {Name: heap + "free:bytes"}, {Name: heap + "released:bytes"}, {Name: heap + "stacks:bytes"}}
	metrics.Read(samples)
	for _, s := range samples {
		bytes += uintptr(s.Value.Uint64())
	}
	return bytes
}

// A heap knows which of its huge pages have lately been tried.
type heap struct {
	tried map[uintptr]bool
	looks int
}

func (h *heap) look(start, bytes uintptr) {
	if h.looks%looksRemembered == 0 {
		h.tried = map[uintptr]bool{}
	}
	h.looks++
	end := start + bytes
	for moved := 0; start < end && moved < mostPagesMoved; start += hugeBytes {
		from := start // each call interrupts every core, so it takes a whole run
		for ; start < end && moved < mostPagesMoved && !h.tried[start] && nearlyResident(start); start += hugeBytes {
			h.tried[start] = true
			moved++
		}
		if from < start {
			collapse(from, start-from)
		}
	}
}
