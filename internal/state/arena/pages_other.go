//go:build !linux

package arena

func advisePageSize([]byte, bool) {}
