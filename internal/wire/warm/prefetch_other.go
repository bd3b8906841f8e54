//go:build !amd64 && !arm64

package warm

import "unsafe"

// Memory does nothing on this processor, which costs only speed.
func Memory(unsafe.Pointer, uintptr) {}
