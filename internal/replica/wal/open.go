package wal

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/disk"
)

// Options say which log to open. FS, Dir and Identity are required.
type Options struct {
	FS           disk.FS
	Dir          string
	Identity     Identity
	Witness      Witness      // default: one that has seen nothing
	Rand         io.Reader    // default: crypto/rand
	Log          *slog.Logger // default: silent
	SegmentBytes int64        // the size at which a segment ends; default 64 MiB
	CacheBytes   int64        // of recent entries kept in memory; default 32 MiB
	// WillReadSnapshot spares Open its pass over the snapshot, for a caller that begins with ReadSnapshot.
	// If that finds damage, open the log again without this.
	WillReadSnapshot bool
	// GiveUpUnreadable takes a file that the disk cannot read for damaged, if the disk can read a new one.
	GiveUpUnreadable bool
	// RoomBytes is the least that CheckRoom asks for. An unproven log costs its shard an election at
	// each opening, so it should wait for room for the write that was last Refused.
	RoomBytes int64
	// WholePages pads large writes, so that they can bypass the page cache. See disk.DirectBytes.
	WholePages bool
}

// claim makes and locks a replica's directory.
func claim(fs disk.FS, path string, id Identity) (directory, io.Closer, error) {
	if len(id.Cluster)+len(id.Shard) > maxNameBytes {
		return directory{}, nil, fmt.Errorf("the names of %v take more than %d bytes", id, maxNameBytes)
	}
	if err := fs.MakeDir(path); err != nil {
		return directory{}, nil, err
	}
	lock, err := fs.Lock(path)
	return directory{fs, path, id}, lock, err
}

// Found makes the log of a new shard in an empty directory: a snapshot, of what
// writeState writes, at index 1 and term 1.
func Found(fs disk.FS, path string, id Identity, voters []uint64, writeState func(io.Writer) error) (err error) {
	dir, lock, err := claim(fs, path, id)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	if names, err := fs.List(path); err != nil {
		return err
	} else if len(names) > 0 {
		return fmt.Errorf("cannot found a shard in %s, which is not empty", path)
	}
	m, err := dir.writeFirstSnapshot(segmentTemp+1, voters, writeState)
	if err != nil {
		return err
	}
	return dir.createLog(m, formatVersion, nil)
}

// Refound is Found for an open log that holds nothing, in the given history. It keeps what Require has asked for. This Log must then be closed.
func (l *Log) Refound(h History, voters []uint64, writeState func(io.Writer) error) error {
	l.tail.Lock()
	defer l.tail.Unlock()
	if err := l.Err(); err != nil {
		return err
	} else if l.lastIndexLocked() != 0 {
		return fmt.Errorf("cannot found a shard in %s, which holds data", l.dir.path)
	}
	l.fail(ErrClosed)
	m, err := l.dir.writeFirstSnapshot(l.temps.Add(1), voters, writeState)
	if err != nil {
		return err
	}
	m.lineage.History, m.firstWrite = h, l.tail.nextWrite
	return l.replaceIn(max(formatVersion, l.format.Load()), m, nil, false)
}

// writeFirstSnapshot returns the manifest of a log that holds only that snapshot.
func (d directory) writeFirstSnapshot(temp uint64, voters []uint64, writeState func(io.Writer) error) (manifest, error) {
	first := entryID{index: 1, term: 1}
	meta := &raftpb.SnapshotMetadata{Index: &first.index, Term: &first.term, ConfState: &raftpb.ConfState{Voters: voters}}
	_, err := d.writeSnapshot(temp, meta, writeState)
	return manifest{term: first.term, commit: first.index, snapshot: first, base: first, firstWrite: 1}, err
}

// Open locks a directory and recovers its log; Standing says with what result.
// A torn tail is dropped. A directory that is empty or damaged gives an empty
// log that is Lost, and its files are set aside. Files of another identity or
// format version are an error, and stay as they are. A log that is sound opens
// on a full disk.
func Open(o Options) (*Log, error) {
	dir, lock, err := claim(o.FS, o.Dir, o.Identity)
	if err != nil {
		return nil, err
	}
	l := &Log{
		dir:          dir,
		lock:         lock,
		roomBytes:    o.RoomBytes,
		wholePages:   o.WholePages,
		witness:      cmp.Or[Witness](o.Witness, &MemWitness{}),
		log:          cmp.Or(o.Log, slog.New(slog.DiscardHandler)),
		segmentBytes: cmp.Or(o.SegmentBytes, 64<<20),
	}
	l.view.cache.limit = cmp.Or(o.CacheBytes, 32<<20)
	l.view.readers = map[uint64]int{}
	if err = binary.Read(cmp.Or(o.Rand, rand.Reader), binary.LittleEndian, &l.run); err == nil {
		err = l.recover(!o.WillReadSnapshot, o.GiveUpUnreadable)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the log in %s: %w", o.Dir, err), l.release())
	}
	return l, nil
}

var errNoSegments = errors.New("the data directory holds no log")

func (l *Log) recover(wholeSnapshot, giveUpUnreadable bool) error {
	seen, err := l.witness.Load()
	if err != nil {
		return err
	}
	if _, err := l.dir.survey(); err != nil {
		return err
	}
	h, m, err := l.load(seen, wholeSnapshot)
	if isUnreadable(err) && (!giveUpUnreadable || l.CheckRoom() != nil) {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	if errors.Is(err, ErrCorrupt) || errors.Is(err, errNoSegments) || isUnreadable(err) {
		say := l.log.Error
		if errors.Is(err, errNoSegments) { // as every new member does
			say = l.log.Info
		}
		say("starting with an empty log, to be rebuilt from peers", "dir", l.dir.path, "cause", err)
		l.view.whyLost = err.Error()
		if err := l.startAfresh(m.lineage.History); err != nil {
			return err
		}
		seen = Testimony{}
		h, m, err = l.load(seen, wholeSnapshot)
	}
	if err != nil {
		return err
	}
	if err := l.resume(h); err != nil {
		return err
	}
	verdict := h.against(seen)
	if err := l.clearUnused(m.lost || verdict == behind); err != nil {
		return err
	}
	if verdict == behind && !m.lost {
		l.view.whyLost = fmt.Sprintf("the log ends at offset %d of %s, without write %d, which this machine saw synced",
			l.tail.offset, l.dir.file(l.tail.segment, segmentSuffix), seen.Write)
		l.log.Error("the log is an old copy, or has lost its end", "cause", l.view.whyLost)
		m.lost = true
		return l.write(change{manifest: m})
	}
	l.tail.commit = m.commit
	l.cacheAfter(m.commit)
	l.view.proven = verdict == current && seen.Proven && !m.lost
	return l.witness.Store(Testimony{Write: h.lastWrite(), Run: m.run, History: m.lineage.History, Proven: l.view.proven})
}

// load reads and checks all that the newest manifest names, and changes no file.
func (l *Log) load(seen Testimony, wholeSnapshot bool) (history, manifest, error) {
	numbers, err := l.dir.numbers(segmentSuffix)
	if err != nil || len(numbers) == 0 {
		return nil, manifest{}, cmp.Or(err, errNoSegments)
	}
	h, m, err := l.dir.readHistory(numbers)
	if err != nil {
		return nil, m, err
	}
	if last := h[len(h)-1]; last.tail == tailGarbled && h.against(seen) != current {
		return nil, m, corrupt(l.dir.file(last.number, segmentSuffix), last.end, "a write that may have been synced is unreadable")
	}
	head, slots, err := l.dir.slots(h, m)
	if err != nil {
		return nil, m, err
	}
	var snapshot snapshotFile
	if m.snapshot.index != 0 {
		if snapshot, err = l.dir.verifySnapshot(m.snapshot, wholeSnapshot); err != nil {
			return nil, m, err
		}
	}
	l.view.manifest, l.view.head, l.view.slots, l.view.snapshot = m, head, slots, snapshot
	for _, s := range h {
		l.view.segments = append(l.view.segments, extent{number: s.number, start: l.view.written})
		l.view.written += s.end
	}
	return h, m, nil
}

// A verdict compares a history with a Testimony.
type verdict uint8

const (
	unwitnessed verdict = iota
	current
	behind
)

func (h history) against(seen Testimony) verdict {
	records := h.lastWritten().records
	switch last, m := h.lastWrite(), records[len(records)-1].manifest; {
	case seen.Write == 0, last > seen.Write+1: // written where this witness could not see
		return unwitnessed
	case last == seen.Write && m.run == seen.Run,
		last == seen.Write+1 && m.priorRun == seen.Run: // died between a sync and its testimony
		return current
	case m.lineage.replaces(seen.History): // restored or founded by another user, or in another place
		return unwitnessed
	default:
		return behind
	}
}

// resume makes durable what load has read, and cuts off what follows it.
//
// The last write may be in the page cache alone: its process died before the
// sync, or the sync failed, after which the kernel counts the pages as clean.
// Writing the same bytes again covers both, and is harmless if it tears.
// So it is with the newest header, which changes when its version does.
func (l *Log) resume(h history) error {
	written, last := h.lastWritten(), h[len(h)-1]
	if last.tail != tailBlank {
		l.log.Warn("dropping a torn write", "file", l.dir.file(last.number, segmentSuffix), "offset", last.end)
	}
	if err := l.dir.fs.SyncDir(l.dir.path); err != nil {
		return err
	}
	if err := l.moveTail(written.number, written.end); err != nil {
		return err
	}
	sectors := make([]byte, written.end-written.lastStart)
	if _, err := l.tail.file.ReadAt(sectors, written.lastStart); err != nil {
		return err
	}
	if _, err := l.tail.file.WriteAt(sectors, written.lastStart); err != nil {
		return err
	}
	if err := l.tail.file.Sync(); err != nil {
		return err
	}
	if err := l.moveTail(last.number, last.end); err != nil {
		return err
	}
	l.tail.nextWrite = last.nextWrite()
	if err := l.tail.file.Truncate(last.end); err != nil {
		return err
	}
	return l.syncHeader(last.version)
}

// startAfresh replaces the log with an empty one that is Lost. Opening it sets the other files aside.
func (l *Log) startAfresh(h History) error {
	return l.replace(manifest{lineage: Lineage{History: h}, lost: true}, nil, false)
}

// replace voids all writes with one that comes after m.firstWrite. Its segment takes the highest number, so that the switch is atomic.
func (l *Log) replace(m manifest, entries []*raftpb.Entry, proven bool) error {
	return l.replaceIn(formatVersion, m, entries, proven)
}

func (l *Log) replaceIn(format uint64, m manifest, entries []*raftpb.Entry, proven bool) error {
	numbers, err := l.dir.numbers(segmentSuffix)
	if err != nil {
		return err
	}
	seen, err := l.witness.Load()
	if err != nil {
		return err
	}
	// Past the witness too, so that a copy of the old log will be behind it.
	m.run, m.firstWrite = l.run, slices.Max(append(numbers, seen.Write, m.firstWrite))+1
	if err := l.dir.createLog(m, format, entries); err != nil {
		return err
	}
	return l.witness.Store(Testimony{Write: m.firstWrite, Run: m.run, History: m.lineage.History, Proven: proven})
}
