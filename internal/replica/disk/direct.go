package disk

import (
	"errors"
	"unsafe"
)

// A directFS sends whole pages of a log or a snapshot straight to the device, which takes half the CPU of copying them
// to the page cache and writing that back. It is for a flood, whose files the cache would not keep anyway.
type directFS struct{ osFS }

func (d directFS) Create(path string, use Use) (File, error) {
	f, err := d.osFS.Create(path, use)
	if err != nil {
		return nil, err
	}
	return withDirect(f, path), nil
}

func (d directFS) Open(path string) (File, error) {
	f, err := d.osFS.Open(path)
	if err != nil {
		return nil, err
	}
	return withDirect(f, path), nil
}

func withDirect(f File, path string) File {
	if direct, err := openFile(path, directFlag); err == nil { // some file systems have no such mode, which costs only speed
		return directFile{f, direct}
	}
	return f
}

// A directFile is one file that is open twice. A Sync of either covers both.
type directFile struct {
	File
	direct File
}

func (f directFile) WriteAt(b []byte, offset int64) (int, error) {
	if len(b) < DirectBytes || (uintptr(offset)|uintptr(len(b))|uintptr(unsafe.Pointer(&b[0])))%PageBytes != 0 {
		return f.File.WriteAt(b, offset)
	}
	return f.direct.WriteAt(b, offset)
}

func (f directFile) Close() error { return errors.Join(f.direct.Close(), f.File.Close()) }
