package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"

	"example.com/keyspace.git/internal/replica/disk"
)

// ErrUnreadable marks an Open that failed because the disk could not read a file. That may pass; see Options.GiveUpUnreadable.
var ErrUnreadable = errors.New("a file cannot be read")

// isUnreadable reports whether a read's error is that of a bad sector, or of a file system's own checksum.
func isUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

// CheckRoom returns an error unless the disk takes a new file, with room for some writes, and gives it back.
func (l *Log) CheckRoom() error {
	const probeBytes = 512 << 10
	path, probe := l.dir.file(l.temps.Add(1), tempSuffix), make([]byte, probeBytes)
	f, err := l.dir.fs.Create(path, disk.Foreground)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(probe, 0); err == nil {
		_, err = f.ReadAt(probe, 0)
	}
	return errors.Join(err, f.Close(), l.dir.fs.Remove(path))
}

// CheckFiles returns an error if the log could not be opened again, because a file has gone or its snapshot
// was found damaged. The log still takes writes. Reclaim, a newer snapshot and Truncate replace such files.
func (l *Log) CheckFiles() error {
	l.view.Lock()
	needed := l.filesLocked()
	l.view.Unlock()
	names, err := l.dir.fs.List(l.dir.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil // which says nothing of the files
	}
	l.view.Lock()
	defer l.view.Unlock()
	for _, name := range l.filesLocked() {
		if slices.Contains(needed, name) && !slices.Contains(names, name) {
			return corrupt(filepath.Join(l.dir.path, name), 0, "the file is missing")
		}
	}
	return l.view.snapshot.damage
}

// Reclaim makes and locks the log's directory again, which may have been removed.
func (l *Log) Reclaim() error {
	l.tail.Lock()
	defer l.tail.Unlock()
	_, lock, err := claim(l.dir.fs, l.dir.path, l.dir.id)
	if errors.Is(err, disk.ErrLocked) { // by this Log
		return nil
	} else if err != nil {
		return fmt.Errorf("make the directory again: %w", err)
	}
	l.lock, lock = lock, l.lock
	return lock.Close()
}

// noteSnapshotDamage returns err. If that shows a snapshot's file to be of no use, CheckFiles reports it until a newer one is saved.
func (l *Log) noteSnapshotDamage(index uint64, err error) error {
	if errors.Is(err, ErrCorrupt) || isUnreadable(err) {
		l.view.Lock()
		defer l.view.Unlock()
		if l.view.manifest.snapshot.index == index {
			l.view.snapshot.damage = err
		}
	}
	return err
}
