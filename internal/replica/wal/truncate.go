package wal

import (
	"errors"
	"sort"
)

// Truncate removes the segments that hold no entry from keepFrom on and none
// after the newest snapshot, and the older snapshots that nobody is reading.
// Appends go on meanwhile.
func (l *Log) Truncate(keepFrom uint64) error {
	l.removing.Lock()
	defer l.removing.Unlock()
	firstSegment, err := l.advanceBase(keepFrom)
	if err != nil {
		return err
	}
	return errors.Join(
		l.dir.removeWhere(segmentSuffix, func(number uint64) bool { return number < firstSegment }),
		l.dir.removeWhere(snapshotSuffix, func(index uint64) bool {
			l.view.Lock()
			defer l.view.Unlock()
			return index < l.view.manifest.snapshot.index && l.view.readers[index] == 0
		}),
	)
}

// EndSegment returns the last entry's index, and has later entries go to a new segment.
// With a snapshot at that index or past it, Truncate can then remove all that the log holds now.
func (l *Log) EndSegment() (through uint64, err error) {
	err = l.amend(func(c *change) { c.last, through = true, l.lastIndexLocked() })
	return through, err
}

// advanceBase durably gives up what Truncate may remove, and returns the first segment left.
func (l *Log) advanceBase(keepFrom uint64) (uint64, error) {
	l.tail.Lock()
	defer l.tail.Unlock()
	v := &l.view
	c := change{manifest: v.manifest}
	keepFrom = max(min(keepFrom, c.snapshot.index+1), c.base.index+1)
	firstSegment := l.tail.segment
	if keepFrom <= l.lastIndexLocked() {
		firstSegment = v.slots[keepFrom-c.base.index-1].segment
	}
	if firstSegment <= v.segments[0].number {
		return firstSegment, l.Err()
	}
	if dropped := sort.Search(len(v.slots), func(i int) bool { return v.slots[i].segment >= firstSegment }); dropped > 0 {
		c.base = entryID{index: c.base.index + uint64(dropped), term: v.slots[dropped-1].term}
	}
	c.firstWrite = firstSegment
	return firstSegment, l.write(c)
}
