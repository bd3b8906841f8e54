package wal

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/disk"
)

// Segments go oldest first, so one entry that no snapshot can cover keeps all later segments. The entries after a gap are
// such, and lie among those that fill it. Repack moves them to the log's end, for which it needs room for one segment.
const (
	gapSegmentParts = 8  // a segment is this many times shorter while the log has a gap
	movedParts      = 32 // one write moves this part of a whole segment
)

// BytesAfterGap returns about what the entries after the gap take once they are repacked, or 0 if there is no gap. It never waits for the disk.
func (l *Log) BytesAfterGap() int64 {
	l.view.Lock()
	defer l.view.Unlock()
	if l.view.headEnd == 0 {
		return 0
	}
	var payload int64
	for _, s := range l.view.slots {
		payload += int64(s.size) + entryOverheadBytes
	}
	return sectorOffset(payload)
}

// Repack removes all segments before the present one, as far as any that holds part of the head.
// From each it first writes again the entries after the snapshot, or after the gap. Appends go on meanwhile.
func (l *Log) Repack() error {
	l.tail.Lock()
	end := l.tail.segment
	l.tail.Unlock()
	for {
		if err := l.Truncate(math.MaxUint64); err != nil {
			return err
		}
		if done, err := l.moveFromOldest(end); done || err != nil {
			return err
		}
	}
}

// moveFromOldest writes again some entries that keep the oldest segment, unless Repack is done.
func (l *Log) moveFromOldest(end uint64) (done bool, err error) {
	l.tail.Lock()
	defer l.tail.Unlock()
	v := &l.view
	oldest := v.segments[0].number
	inOldest := func(s slot) bool { return s.segment == oldest }
	if oldest >= end || slices.ContainsFunc(v.head, inOldest) {
		return true, nil
	}
	covered := max(v.manifest.snapshot.index, v.base.index)
	kept := v.slots[covered-v.base.index:]
	from := slices.IndexFunc(kept, inOldest)
	if from < 0 {
		return false, nil
	}
	to := from + 1
	for to < len(kept) && inOldest(kept[to]) {
		to++
	}
	lo := covered + 1 + uint64(from)
	uncached, entries, err := l.locate(lo, covered+1+uint64(to), uint64(l.segmentBytes/movedParts))
	if err != nil {
		return false, err
	}
	if err := l.readEntries(lo, uncached, entries); err != nil {
		return false, err
	}
	if err := l.extendTailFor(entries); err != nil {
		return false, err
	}
	return false, l.write(change{manifest: v.manifest, entries: entries, again: true})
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
