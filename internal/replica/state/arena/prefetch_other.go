//go:build !amd64 && !arm64

package arena

import "unsafe"

// Prefetch does nothing on this processor, which costs only speed.
func Prefetch(unsafe.Pointer, uintptr) {}
