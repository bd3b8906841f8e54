package disk

import (
	"path/filepath"
	"sync/atomic"
	"syscall"
	"unsafe"

	"example.com/keyspace.git/internal/wire/readstamps"
)

// Link is what the replicas of a machine tell each other about its network link. Times are Unix nanoseconds.
type Link struct {
	NeededAt      atomic.Int64 // a netpace.Need
	CriticalLedAt atomic.Int64 // when a replica here last led a critical shard
}

// linkFile's number changes with Link's layout.
const linkFile = "link-1.pace"

// OpenLink maps the Link of the replicas with one runDir.
func OpenLink(runDir string) (*Link, error) {
	path, err := sharedPath(runDir, linkFile)
	if err != nil {
		return nil, err
	}
	return mapShared[Link](path)
}

// OpenReadStamps maps the table of the routers with one runDir.
func OpenReadStamps(runDir string) (*readstamps.Table, error) {
	path, err := sharedPath(runDir, readstamps.File)
	if err != nil {
		return nil, err
	}
	return mapShared[readstamps.Table](path)
}

// sharedPath names a file for mapShared. Where it can be, the file is in memory and only named after runDir:
// a store to a mapped page of a file on disk can wait for the very disk that is busy.
func sharedPath(runDir, name string) (string, error) {
	path, err := filepath.Abs(filepath.Join(runDir, name))
	if HasVolatile {
		path = VolatilePath(path, filepath.Ext(name))
	}
	return path, err
}

// mapShared maps a T, which must hold only atomic words, for the life of the process.
func mapShared[T any](path string) (*T, error) {
	f, err := OpenOwn(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size := int(unsafe.Sizeof(*new(T)))
	// One byte past the end gives the page its memory, and leaves one that is in use as it is.
	if _, err := f.WriteAt([]byte{0}, int64(size)); err != nil {
		return nil, err
	}
	page, err := syscall.Mmap(int(f.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return (*T)(unsafe.Pointer(&page[0])), nil
}
