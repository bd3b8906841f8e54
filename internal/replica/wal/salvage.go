package wal

import (
	"errors"
	"fmt"
	"io"
	"math"

	"go.etcd.io/raft/v3/raftpb"
)

var errSalvaged = errors.New("the log is being replaced")

// Salvage writes a new log in place of one that has lost files, even if it has failed: a snapshot of what writeState
// writes, and the entries after that. If some of those are gone, damaged or past a gap, the new log is Lost. It does nothing if the log
// was discarded, or has a newer snapshot. After an error it may be tried again. Otherwise the Log can only be closed.
func (l *Log) Salvage(meta *raftpb.SnapshotMetadata, writeState func(io.Writer) error) error {
	l.tail.Lock()
	defer l.tail.Unlock()
	m, id := l.view.manifest, idOf(meta)
	if errors.Is(l.Err(), ErrClosed) || id.index < m.snapshot.index {
		return nil
	}
	l.fail(errSalvaged)
	var entries []*raftpb.Entry
	if m.headEnd != 0 {
		m.lost, m.seal = true, Seal{}
	} else if l.passesThroughLocked(id) { // the state may be ahead of the disk, which then holds nothing of use
		var err error
		if entries, err = l.Entries(id.index+1, l.lastIndexLocked()+1, math.MaxUint64); errors.Is(err, ErrCorrupt) {
			l.log.Error("entries after the state are lost", "cause", err)
			m.lost, m.seal = true, Seal{}
		} else if err != nil {
			return err // which may pass
		}
	}
	if l.tail.file != nil {
		_ = l.tail.file.Close() // if it was deleted, this frees its space
		l.tail.file = nil
	}
	if err := l.reclaim(); err != nil {
		return err
	}
	if _, err := l.dir.survey(); err != nil {
		return err
	}
	if _, err := l.dir.writeSnapshot(l.temps.Add(1), meta, writeState); err != nil {
		return fmt.Errorf("save snapshot %d: %w", id.index, err)
	}
	if id.term > m.term {
		m.term, m.vote = id.term, 0
	}
	m.snapshot, m.base, m.commit = id, id, min(max(m.commit, id.index), id.index+uint64(len(entries)))
	m.firstWrite, m.endsSegment = l.tail.nextWrite, false
	return l.replace(m, entries, l.view.proven && !m.lost)
}
