package disk

import (
	"errors"
	"io/fs"
	"sync/atomic"
	"syscall"
)

// Capacity returns the size of the file system that holds dir.
func Capacity(dir string) (int64, error) {
	var s syscall.Statfs_t
	err := syscall.Statfs(dir, &s)
	return int64(s.Blocks * uint64(s.Bsize)), err
}

// Leaving returns files whose writes fail, as on a full disk, rather than leave less than so many
// bytes free where dir is. Snapshots should leave more than logs, since giving one up frees its space.
// A write that adds at most a sector to its file passes: with those a log opens, votes and frees its segments.
// So does a snapshot that is small beside what is left, since it may free far more than it takes.
// A file that is given its whole size by Truncate, before it is written, need leave only an eighth of what is free.
func Leaving(files FS, dir string, foreground, background int64) FS {
	return &reservedFS{FS: files, dir: dir, leave: [2]int64{Foreground: foreground, Background: background}}
}

const leastLeftPerByte = 3 // of a small snapshot

// SnapshotRoom returns the size of the largest snapshot that Leaving passes, unless Truncate has made room for it.
func SnapshotRoom(free, background int64) int64 {
	return max(free-background, free/(leastLeftPerByte+1))
}

type reservedFS struct {
	FS
	dir       string
	leave     [2]int64     // by Use
	unchecked atomic.Int64 // bytes that may be written before the disk is asked again
}

type reservedFile struct {
	File
	fs   *reservedFS
	path string
	use  Use
}

func (r *reservedFS) Create(path string, use Use) (File, error) {
	file, err := r.FS.Create(path, use)
	if err != nil {
		return nil, err
	}
	return reservedFile{file, r, path, use}, nil
}

func (r *reservedFS) Open(path string) (File, error) {
	file, err := r.FS.Open(path)
	if err != nil {
		return nil, err
	}
	return reservedFile{file, r, path, Foreground}, nil
}

func (f reservedFile) WriteAt(b []byte, offset int64) (int, error) {
	const checkEveryBytes = 1 << 20
	if r := f.fs; r.unchecked.Add(-int64(len(b))) < 0 {
		free, err := r.Free(r.dir)
		if errors.Is(err, fs.ErrNotExist) { // the open file still takes writes, until its directory is made again
			return f.File.WriteAt(b, offset)
		}
		if err == nil && free-int64(len(b)) < r.leave[f.use] {
			err = f.checkGrowth(offset+int64(len(b)), free)
		}
		if err != nil {
			return 0, err
		}
		r.unchecked.Store(min(checkEveryBytes, free-int64(len(b))-r.leave[Background]))
	}
	return f.File.WriteAt(b, offset)
}

func (f reservedFile) checkGrowth(end, free int64) error {
	if f.use == Background && leastLeftPerByte*end <= free {
		return nil
	}
	if size, err := f.Size(); err != nil || end <= size+SectorBytes {
		return err
	}
	return f.refusal()
}

func (f reservedFile) Truncate(size int64) error {
	const leftParts = 8
	if had, err := f.Size(); err == nil && size > had {
		if free, err := f.fs.Free(f.fs.dir); err == nil && size-had > free-free/leftParts {
			return f.refusal()
		}
	}
	return f.File.Truncate(size)
}

func (f reservedFile) refusal() error {
	return &fs.PathError{Op: "write into the space kept for critical shards", Path: f.path, Err: syscall.ENOSPC}
}
