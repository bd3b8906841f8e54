//go:build amd64 || arm64

package mvcc

import "unsafe"

// prefetch asks for the cache lines of size bytes at p, and does not wait for them. Any address is harmless.
//
//go:noescape
func prefetch(p unsafe.Pointer, size uintptr)
