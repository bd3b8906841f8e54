//go:build !amd64 && !arm64

package mvcc

import "unsafe"

func prefetch(unsafe.Pointer, uintptr) {}
