package main

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// useHugePages has the heap's next bytes lie in huge pages. Among thousands of connections, each request would otherwise miss the TLB many times.
// Go maps each new part of its heap afresh, which loses any advice, but it never unmaps one. So the heap grows now, untouched. See journal/gateway-loops.md.
func useHugePages(bytes int64) {
	const partBytes = 32 << 20 // Go clears a part that begins in used memory
	parts := make([][]byte, bytes/partBytes)
	for i := range parts {
		parts[i] = make([]byte, partBytes)
		_ = unix.Madvise(parts[i], unix.MADV_HUGEPAGE) // a kernel without huge pages refuses, which costs only speed
	}
	runtime.KeepAlive(parts)
	debug.FreeOSMemory()
}
