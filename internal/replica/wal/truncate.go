package wal

import (
	"errors"
	"slices"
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
	err = l.amend(func(c *change) { c.final, through = true, l.lastIndexLocked() })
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
	for _, kept := range [][]slot{v.head, v.slots[keepFrom-c.base.index-1:]} {
		for _, s := range kept { // those that filled a gap are out of order
			firstSegment = min(firstSegment, s.segment)
		}
	}
	if firstSegment <= v.segments[0].number {
		return firstSegment, l.Err()
	}
	for i, s := range slices.Backward(v.slots[:keepFrom-c.base.index-1]) {
		if s.segment < firstSegment {
			c.base = entryID{index: c.base.index + uint64(i) + 1, term: s.term}
			break
		}
	}
	c.firstWrite = firstSegment
	return firstSegment, l.write(c)
}
