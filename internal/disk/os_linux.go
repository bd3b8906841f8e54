package disk

import (
	"io/fs"
	"syscall"
)

// Sync leaves out the file's times, so that overwriting commits no metadata.
func (f osFile) Sync() error {
	if err := syscall.Fdatasync(int(f.Fd())); err != nil {
		return &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
	}
	return nil
}
