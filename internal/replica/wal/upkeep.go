package wal

import (
	"errors"
	"fmt"
	"math"
	"syscall"

	"go.etcd.io/raft/v3/raftpb"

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

// Rewrite writes the entries after the snapshot, or after the gap, once more, so that Truncate can give up their segments.
// It refuses if they take over mostBytes, or more than a segment.
func (l *Log) Rewrite(mostBytes int64) error {
	l.tail.Lock()
	defer l.tail.Unlock()
	lo, hi := max(l.view.manifest.snapshot.index, l.view.base.index)+1, l.lastIndexLocked()+1
	uncached, entries, err := l.locate(lo, hi, uint64(min(mostBytes, l.segmentBytes)))
	if err != nil || len(entries) == 0 {
		return err
	}
	if uint64(len(entries)) < hi-lo {
		return errors.New("the entries after the snapshot are too many to write again")
	}
	if err := l.readEntries(lo, uncached, entries); err != nil {
		return err
	}
	if err := l.extendTailFor(entries); err != nil {
		return err
	}
	return l.write(change{manifest: l.view.manifest, entries: entries, again: true})
}

// extendTailFor gives the tail's file room for a write, which may then borrow from the disk's reserve: see disk.Leaving.
func (l *Log) extendTailFor(entries []*raftpb.Entry) error {
	var payload uint64
	for _, e := range entries {
		payload += EntryBytes(e)
	}
	t := &l.tail
	end := t.offset + sectorOffset(int64(payload)) + 2*disk.PageBytes // for the manifest, and padding
	size, err := t.file.Size()
	if err == nil && size < end {
		err = t.file.Truncate(end)
	}
	if err == nil {
		t.size = max(t.size, end)
	}
	return err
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
