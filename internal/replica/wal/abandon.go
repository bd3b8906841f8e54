package wal

import "errors"

// Abandon deletes the log's files, which takes no room, and leaves an empty log of the same history that is Lost. This Log must then be closed.
// After a crash the next Open finds the log as it was, or Lost.
func (l *Log) Abandon() error {
	l.tail.Lock()
	defer l.tail.Unlock()
	if err := l.Err(); err != nil {
		return err
	}
	l.fail(ErrClosed)
	// Without its snapshot the log is damaged, and cannot pass for a shorter one. Open would set the rest of a damaged log aside,
	// where it would go on taking room, so the files first get names that Open removes. That is far quicker than removing them.
	for _, suffix := range []string{snapshotSuffix, segmentSuffix} {
		if err := l.makeTemporary(suffix); err != nil {
			return err
		}
	}
	closed := l.tail.file.Close()
	l.tail.file = nil
	if err := errors.Join(closed, l.dir.removeWhere(tempSuffix, func(uint64) bool { return true })); err != nil {
		return err
	}
	return l.replace(manifest{lineage: Lineage{History: l.view.lineage.History}, lost: true, firstWrite: l.tail.nextWrite}, nil, false)
}

func (l *Log) makeTemporary(suffix string) error {
	numbers, err := l.dir.numbers(suffix)
	if err != nil {
		return err
	}
	for _, number := range numbers {
		if err := l.dir.fs.Rename(l.dir.file(number, suffix), l.dir.file(l.temps.Add(1), tempSuffix)); err != nil {
			return err
		}
	}
	return l.dir.fs.SyncDir(l.dir.path)
}
