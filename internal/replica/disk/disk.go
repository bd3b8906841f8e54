// Package disk is the one way by which a replica reaches its files. OS is the
// real thing, Mem is a disk that a test can crash, and ForReplica wraps OS in
// the pacing that keeps bulk bytes away from critical shards.
//
// Every FS and File may be used from several goroutines at once.
package disk

import (
	"errors"
	"io"
)

// SectorBytes is the unit that a disk writes whole or not at all when power fails.
const SectorBytes = 512

// PageBytes is the unit in which a file is sent to the disk.
const PageBytes = 4096

// DirectBytes or more are cheapest to write as whole pages, of the file and of memory.
const DirectBytes = 32 << 10

// ErrLocked is returned by FS.Lock for a directory that is already locked.
var ErrLocked = errors.New("directory is in use by another process")

// A Use says who waits for a file's writes.
type Use uint8

const (
	// Foreground writes hold up clients, as a log's do.
	Foreground Use = iota
	// Background writes hold up nobody, as a snapshot's do not.
	Background
)

// An FS holds files, which are private to their owner. A change to a directory
// survives a power cut only after SyncDir.
type FS interface {
	// Create makes an empty file in place of any of that name.
	Create(path string, use Use) (File, error)
	// Open opens an existing file for reading and for Foreground writes.
	Open(path string) (File, error)
	// Remove deletes a file that nobody is reading. A crash may leave a part of it.
	Remove(path string) error
	// Rename atomically moves a file within its directory, in place of any at to.
	Rename(from, to string) error
	// List returns the sorted names of the regular files in dir.
	List(dir string) ([]string, error)
	// MakeDir durably makes dir and its parents, if they are missing.
	MakeDir(dir string) error
	SyncDir(dir string) error
	// Free returns how many more bytes the file system that holds dir would take.
	Free(dir string) (int64, error)
	// Lock claims dir until the result is closed or the process ends.
	Lock(dir string) (io.Closer, error)
}

// A File's writes and length survive a power cut only after Sync. When Sync
// fails, reads may go on returning bytes that no later Sync will store.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	// Push hands what has been written to the device, and waits for that. It is cheaper
	// than Sync, and promises nothing. After an error, treat the file as if Sync had failed.
	Push() error
	Sync() error
	// Uncache advises the system that the first size bytes, which are synced, will not be read soon.
	Uncache(size int64)
}
