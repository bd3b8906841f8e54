//go:build amd64 || arm64

package warm

import "unsafe"

// Memory starts to bring so many bytes into the processor's cache. Unlike a read it
// does not wait, so the work that follows it overlaps it, and any address will do.
//
//go:noescape
func Memory(p unsafe.Pointer, bytes uintptr)
