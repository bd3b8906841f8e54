package wal

import (
	"testing"

	"example.com/keyspace.git/internal/replica/disk"
)

type countingFS struct {
	disk.FS
	read *int
}

func (c countingFS) Open(path string) (disk.File, error) {
	f, err := c.FS.Open(path)
	return countingFile{f, c.read}, err
}

type countingFile struct {
	disk.File
	read *int
}

func (c countingFile) ReadAt(b []byte, at int64) (int, error) {
	*c.read += len(b)
	return c.File.ReadAt(b, at)
}

func TestALogsOwnerIsFoundFromOneHeader(t *testing.T) {
	var read int
	m := foundedMachine(t, 1)
	if owner, ok := PeekOwner(countingFS{m.disk, &read}, testDir); !ok || owner != testID || read != headerBytes {
		t.Errorf("got %v, %t, by reading %d bytes", owner, ok, read)
	}
	if owner, ok := PeekOwner(m.disk, "/elsewhere"); ok {
		t.Errorf("a directory with no log belongs to %v", owner)
	}
}
