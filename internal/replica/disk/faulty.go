package disk

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"example.com/keyspace.git/internal/replica/faults"
)

// A faultyFS obeys a replica's fault switches.
type faultyFS struct {
	FS
	panel faults.Panel
}

type faultyFile struct {
	File
	path  string
	panel faults.Panel
}

func (f faultyFS) Create(path string, use Use) (File, error) {
	if f.panel.On(faults.DiskFull) {
		return nil, &fs.PathError{Op: "create", Path: path, Err: syscall.ENOSPC}
	}
	file, err := f.FS.Create(path, use)
	if err != nil {
		return nil, err
	}
	return faultyFile{file, path, f.panel}, nil
}

func (f faultyFS) Open(path string) (File, error) {
	file, err := f.FS.Open(path)
	if err != nil {
		return nil, err
	}
	return faultyFile{file, path, f.panel}, nil
}

// Free counts the files of every replica on a small disk. Their directories lie side by side.
func (f faultyFS) Free(dir string) (int64, error) {
	if !f.panel.On(faults.SmallDisk) {
		return f.FS.Free(dir)
	}
	paths, err := filepath.Glob(filepath.Join(filepath.Dir(dir), "*", "*"))
	free := int64(faults.SmallDiskBytes)
	for _, path := range paths {
		info, gone := os.Stat(path)
		if gone == nil && f.panel.Beside(filepath.Dir(path)).On(faults.SmallDisk) {
			free -= info.Size()
		}
	}
	return max(free, 0), err
}

func (f faultyFile) WriteAt(b []byte, offset int64) (int, error) {
	if f.panel.On(faults.DiskFull) {
		if size, err := f.Size(); err != nil || offset+int64(len(b)) > size {
			return 0, &fs.PathError{Op: "write", Path: f.path, Err: syscall.ENOSPC}
		}
	}
	if f.panel.On(faults.SlowWrite) {
		time.Sleep(time.Duration(len(b)) * time.Second / faults.SlowWriteRate)
	}
	return f.File.WriteAt(b, offset)
}

func (f faultyFile) Sync() error {
	f.panel.Wait(faults.HangSync)
	if f.panel.On(faults.SlowSync) {
		time.Sleep(faults.SlowSyncDelay)
	}
	if f.panel.On(faults.LateSync) {
		late := time.After(faults.LateSyncDelay)
		defer func() { <-late }()
	}
	if f.panel.On(faults.FailSync) {
		return &fs.PathError{Op: "sync", Path: f.path, Err: syscall.EIO}
	}
	return f.File.Sync()
}
