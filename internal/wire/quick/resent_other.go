//go:build !linux

package quick

// Resent is known only on Linux.
func (*Socket) Resent() (segments uint32) { return 0 }
