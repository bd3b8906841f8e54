package disk

import (
	"io/fs"
	"syscall"

	"golang.org/x/sys/unix"
)

// Sync leaves out the file's times, so that overwriting commits no metadata.
func (f osFile) Sync() error {
	if err := syscall.Fdatasync(int(f.Fd())); err != nil {
		return &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
	}
	return nil
}

// Push commits no journal, which syncing a file that has grown does.
func (f osFile) Push() error {
	if err := unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT); err != nil {
		return &fs.PathError{Op: "sync_file_range", Path: f.Name(), Err: err}
	}
	return nil
}

func (f osFile) Uncache(size int64) {
	_ = unix.Fadvise(int(f.Fd()), 0, size, unix.FADV_DONTNEED) // advice that fails costs only speed
}

// ErrBadStructure is how a file system reports damage to its own records.
const ErrBadStructure = unix.EUCLEAN

const directFlag = unix.O_DIRECT
