package wal

import (
	"errors"
	"fmt"
	"math"
	"syscall"

	"example.com/keyspace.git/internal/replica/disk"
)

// ErrUnreadable marks an Open that failed because the disk could not read a file. That may pass; see Options.GiveUpUnreadable.
var ErrUnreadable = errors.New("a file cannot be read")

// isUnreadable reports whether a read's error is that of a bad sector, or of a file system's own checksum.
func isUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, disk.ErrBadStructure)
}

// CheckRoom returns an error unless the disk takes a new file, with room for some writes, and gives it back.
func (l *Log) CheckRoom() error {
	const leastBytes = 512 << 10
	path, probe := l.dir.file(l.temps.Add(1), tempSuffix), make([]byte, max(leastBytes, l.roomBytes))
	f, err := l.dir.fs.Create(path, disk.Foreground)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(probe, 0); err == nil {
		_, err = f.ReadAt(probe, 0)
	}
	return errors.Join(err, f.Close(), l.dir.fs.Remove(path))
}

// Refused returns the size of a write that failed while the log was not proven, or 0. See Options.RoomBytes.
func (l *Log) Refused() int64 { return l.refused.Load() }

// cacheAfter reads the entries that no state will hold until they commit, so that they outlast their file. Only Open calls it.
func (l *Log) cacheAfter(commit uint64) {
	lo := max(commit, l.view.manifest.snapshot.index) + 1
	uncached, entries, err := l.locate(lo, l.lastIndexLocked()+1, math.MaxUint64)
	if err == nil && l.readEntries(lo, uncached, entries) == nil {
		l.view.cache.update(l.view.base.index, true, entries)
	}
}

// Reclaim makes and locks the log's directory again, which may have been removed.
func (l *Log) Reclaim() error {
	l.tail.Lock()
	defer l.tail.Unlock()
	return l.reclaim()
}

// reclaim needs the tail's lock.
func (l *Log) reclaim() error {
	_, lock, err := claim(l.dir.fs, l.dir.path, l.dir.id)
	if errors.Is(err, disk.ErrLocked) { // by this Log
		return nil
	} else if err != nil {
		return fmt.Errorf("make the directory again: %w", err)
	}
	l.lock, lock = lock, l.lock
	return lock.Close()
}
