package wal

import (
	"cmp"
	"errors"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"

	"example.com/keyspace.git/internal/replica/disk"
)

// ErrClosed is returned for a change to a Log after Close or Discard.
var ErrClosed = errors.New("the log is closed")

// A Log is an open directory of segments and snapshots.
type Log struct {
	dir          directory
	lock         io.Closer
	witness      Witness
	log          *slog.Logger
	segmentBytes int64
	roomBytes    int64
	wholePages   bool
	refused      atomic.Int64
	format       atomic.Uint64 // of the tail's segment; changes under the tail's lock
	run          uint64
	temps        atomic.Uint64 // numbers the temporary files of snapshots
	removing     sync.Mutex    // held by Truncate

	// tail is held across a write and its sync.
	tail struct {
		sync.Mutex
		file      disk.File
		segment   uint64
		offset    int64 // where the next write goes
		size      int64 // of the file; blank from offset on
		nextWrite uint64
		commit    uint64 // in the last write
	}

	// view is what has been synced, apart from the commit index, and is never
	// held across I/O. Changing the fields above cache takes tail too, so either
	// lock is enough to read them.
	view struct {
		sync.Mutex
		manifest
		slots    []slot   // of the entries from base.index+1 on
		head     []slot   // of those between the snapshot and the gap
		segments []extent // ascending; the last is the tail's
		written  int64    // where the last segment ends
		snapshot snapshotFile
		proven   bool
		whyLost  string

		cache   entryCache
		staged  []snapshotFile // received, and newer than snapshot
		readers map[uint64]int // of snapshots, by index
		spoilt  spoiltSegment  // the newest that could not be read
		failure error          // once set, nothing more is written
	}
}

// An extent places a segment on a scale that counts the bytes of all of them.
type extent struct {
	number uint64
	start  int64
}

// Standing says how far a replica can trust its log.
type Standing struct {
	// Proven: the log holds all that the replica ever acknowledged. The witness
	// vouched for it at Open, or MarkProven has been called since.
	Proven bool
	// Lost: the log is known or suspected to lack some of that. It stays so,
	// through restarts, until MarkProven.
	Lost bool
	Why  string // it is not Proven
	Lineage
	Seal Seal
	// Copied is the index of the last snapshot that it took from a peer, or 0 if MarkCompared has covered that.
	Copied uint64
	// Mileages says how far each member's log had come in this history, in package consensus's encoding.
	Mileages string
}

// Standing never waits for the disk.
func (l *Log) Standing() Standing {
	v := &l.view
	v.Lock()
	defer v.Unlock()
	s := Standing{Proven: v.proven, Lost: v.lost, Lineage: v.lineage, Seal: v.seal, Copied: v.copied, Mileages: v.mileages}
	switch {
	case v.lost:
		s.Why = cmp.Or(v.whyLost, "the log lost data before this start")
	case !v.proven:
		s.Why = "nothing on this machine shows that the log is current"
	}
	return s
}

// MarkProven durably clears Lost, and has the witness vouch for the log from now on.
func (l *Log) MarkProven() error {
	return l.amend(func(c *change) { c.lost, c.prove = false, true })
}

// MarkLost durably sets Lost.
func (l *Log) MarkLost() error {
	return l.amend(func(c *change) { c.lost = true })
}

// SetMileages durably stores what Standing reports.
func (l *Log) SetMileages(mileages string) error {
	return l.amend(func(c *change) { c.mileages = mileages })
}

// MarkCompared durably clears Copied, unless that is after an index.
func (l *Log) MarkCompared(through uint64) error {
	return l.amend(func(c *change) {
		if c.copied <= through {
			c.copied = 0
		}
	})
}

// amend writes the manifest as edit leaves it.
func (l *Log) amend(edit func(*change)) error {
	return l.edit(func(c *change) error { edit(c); return nil })
}

// edit is amend for a change that may be refused.
func (l *Log) edit(edit func(*change) error) error {
	l.tail.Lock()
	defer l.tail.Unlock()
	c := change{manifest: l.view.manifest}
	if err := edit(&c); err != nil {
		return err
	}
	return l.write(c)
}

// Discard has the next Open set every file aside, and find an empty log that
// is Lost, in the given history. This Log must then be closed.
func (l *Log) Discard(h History) error {
	l.tail.Lock()
	defer l.tail.Unlock()
	if err := l.Err(); err != nil {
		return err
	}
	l.fail(ErrClosed)
	return l.startAfresh(h)
}

// Sizes are in bytes on disk.
type Sizes struct {
	SinceSnapshot int64 // of the log after the newest snapshot's index
	Snapshot      int64 // of the newest snapshot
	Total         int64 // of that snapshot and all segments
}

// Sizes never waits for the disk.
func (l *Log) Sizes() Sizes {
	v := &l.view
	v.Lock()
	defer v.Unlock()
	return Sizes{
		SinceSnapshot: v.written - max(l.bytesThroughLocked(v.manifest.snapshot.index), v.segments[0].start),
		Snapshot:      v.snapshot.size,
		Total:         v.snapshot.size + v.written - v.segments[0].start,
	}
}

// BytesThrough returns where an entry ends, to within a sector, on a scale that
// holds until Close. An entry that has been dropped ends at 0, and one that filled a gap ends after some that follow it.
func (l *Log) BytesThrough(index uint64) int64 {
	l.view.Lock()
	defer l.view.Unlock()
	return l.bytesThroughLocked(index)
}

func (l *Log) bytesThroughLocked(index uint64) int64 {
	switch v := &l.view; {
	case index < v.base.index:
		return 0
	case index >= l.lastIndexLocked():
		return v.written
	default:
		next := v.slots[index-v.base.index]
		return v.segments[l.findSegmentLocked(next.segment)].start + sectorOffset(next.offset)
	}
}

// StoreCommit stores the commit index if it has moved, unless the log has failed.
func (l *Log) StoreCommit() error {
	l.tail.Lock()
	defer l.tail.Unlock()
	if l.Err() == nil && l.view.commit > l.tail.commit {
		return l.write(change{manifest: l.view.manifest})
	}
	return nil
}

// Close calls StoreCommit, and unlocks the directory.
// Every other call that changes the log must have returned.
func (l *Log) Close() error {
	err := l.StoreCommit()
	l.tail.Lock()
	defer l.tail.Unlock()
	l.fail(ErrClosed)
	return errors.Join(err, l.release())
}

func (l *Log) release() error {
	var err error
	if l.tail.file != nil {
		err = l.tail.file.Close()
	}
	return errors.Join(err, l.lock.Close())
}

// fail ends all writing, and keeps the first cause.
func (l *Log) fail(err error) {
	l.view.Lock()
	defer l.view.Unlock()
	l.view.failure = cmp.Or(l.view.failure, err)
}

// Err returns why the log takes no more changes, or nil. A failure in SaveSnapshot,
// Truncate or a read may come when no Append is due, so the owner must look here too.
func (l *Log) Err() error {
	l.view.Lock()
	defer l.view.Unlock()
	return l.view.failure
}

// noteDamage returns err. If that reports damage to our own files it fails the
// log too, so that the replica opens it again and is rebuilt.
func (l *Log) noteDamage(err error) error {
	if errors.Is(err, ErrCorrupt) {
		l.fail(err)
	}
	return err
}
