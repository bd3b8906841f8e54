package wal

import (
	"cmp"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
)

var _ raft.Storage = (*Log)(nil)

// InitialState implements raft.Storage. The commit index lies between the
// snapshot's index and the last one, and the configuration is the snapshot's.
func (l *Log) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	v := &l.view
	v.Lock()
	defer v.Unlock()
	commit := min(max(v.commit, v.manifest.snapshot.index), l.lastIndexLocked())
	hard := &raftpb.HardState{Term: new(v.term), Vote: new(v.vote), Commit: &commit}
	return hard, raftpb.EnsureConfState(proto.CloneOf(v.snapshot.meta.GetConfState())), nil
}

// Snapshot implements raft.Storage. The result has metadata and no data.
func (l *Log) Snapshot() (*raftpb.Snapshot, error) {
	l.view.Lock()
	defer l.view.Unlock()
	return raftpb.EnsureSnapshot(&raftpb.Snapshot{Metadata: proto.CloneOf(l.view.snapshot.meta)}), nil
}

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) {
	l.view.Lock()
	defer l.view.Unlock()
	return l.view.base.index + 1, nil
}

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) {
	l.view.Lock()
	defer l.view.Unlock()
	return l.lastIndexLocked(), nil
}

func (l *Log) lastIndexLocked() uint64 { return l.view.base.index + uint64(len(l.view.slots)) }

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	l.view.Lock()
	defer l.view.Unlock()
	return l.termLocked(index)
}

func (l *Log) termLocked(index uint64) (uint64, error) {
	switch v := &l.view; {
	case index < v.base.index:
		return 0, raft.ErrCompacted
	case index == v.base.index:
		return v.base.term, nil
	case index > l.lastIndexLocked():
		return 0, raft.ErrUnavailable
	default:
		return v.slots[index-v.base.index-1].term, nil
	}
}

// findSegmentLocked returns the place in view.segments of the one that holds a write.
func (l *Log) findSegmentLocked(write uint64) int {
	segments := l.view.segments
	return sort.Search(len(segments), func(i int) bool { return segments[i].number > write }) - 1
}

// entryOverheadBytes is at least what protobuf adds to an entry's data.
const entryOverheadBytes = 32

// EntryBytes returns what an entry counts toward the limit of Entries.
func EntryBytes(e *raftpb.Entry) uint64 { return uint64(len(e.GetData())) + entryOverheadBytes }

// Entries implements raft.Storage. Entries that are no longer cached are read
// from their segments. Damage found there is ErrCorrupt, and CheckFiles reports it. It
// also fails the log unless lo is committed, since no snapshot could take its place.
func (l *Log) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	entries, err := l.fetch(lo, hi, maxSize)
	if err == nil {
		return entries, nil
	}
	if first, _ := l.FirstIndex(); lo < first {
		return nil, raft.ErrCompacted // perhaps only since locate
	}
	l.view.Lock()
	committed := lo <= l.view.commit
	l.view.Unlock()
	if committed {
		return nil, err
	}
	return nil, l.noteDamage(err)
}

// fetch reads entries from where they are, which Repack may change during the read.
func (l *Log) fetch(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	var tried []slot
	var failure error
	for {
		uncached, entries, err := l.locate(lo, hi, maxSize)
		if err != nil || len(uncached) == 0 {
			return entries, err
		}
		if slices.Equal(uncached, tried) {
			return nil, failure
		}
		if tried, failure = uncached, l.readEntries(lo, uncached, entries); failure == nil {
			return entries, nil
		}
	}
}

// locate returns the entries that Entries should, except that the first few may
// be nil; uncached has the slots of those.
func (l *Log) locate(lo, hi, maxSize uint64) (uncached []slot, entries []*raftpb.Entry, err error) {
	v := &l.view
	v.Lock()
	defer v.Unlock()
	slots, err := l.spanLocked(lo, hi)
	if err != nil {
		return nil, nil, err
	}
	var size uint64
	for i, s := range slots {
		if size += uint64(s.size) + entryOverheadBytes; size > maxSize && i > 0 {
			break
		}
		e := v.cache.get(lo + uint64(i))
		if e == nil {
			uncached = append(uncached, s)
		}
		entries = append(entries, e)
	}
	return uncached, entries, nil
}

// readEntries fills in the entries that have these slots. Long reads, as in a replay, go on side by side.
func (l *Log) readEntries(firstIndex uint64, slots []slot, entries []*raftpb.Entry) error {
	const mostBytes, longBytes = 2 << 20, 1 << 20
	var long errgroup.Group
	long.SetLimit(readsAtOnce)
	var err error
	for done := 0; done < len(slots) && err == nil; {
		from, first := done, slots[done]
		for done++; done < len(slots) && slots[done].follows(slots[done-1]) && slots[done].offset-first.offset < mostBytes; {
			done++
		}
		piece := slots[from:done]
		read := func() error { return l.readPiece(firstIndex+uint64(from), piece, entries[from:]) }
		if done < len(slots) && slots[done-1].offset+int64(slots[done-1].size)-first.offset >= longBytes {
			long.Go(read)
		} else {
			err = read()
		}
	}
	return cmp.Or(long.Wait(), err)
}

// readPiece fills in entries with one read of a segment.
func (l *Log) readPiece(firstIndex uint64, slots []slot, entries []*raftpb.Entry) error {
	first, last := slots[0], slots[len(slots)-1]
	payload, err := l.dir.readPayload(first.segment, first.offset, last.offset+int64(last.size))
	if err != nil {
		return l.noteSegmentDamage(first.segment, err)
	}
	for i, s := range slots {
		entries[i] = &raftpb.Entry{Index: new(firstIndex + uint64(i)), Term: new(s.term)}
		if s.kind != raftpb.EntryNormal {
			entries[i].Type = s.kind.Enum()
		}
		if s.size > 0 {
			entries[i].Data = payload[s.offset-first.offset:][:s.size:s.size]
		}
	}
	return nil
}

// Outline returns the entries [lo, hi) without their data. It never waits for the disk.
func (l *Log) Outline(lo, hi uint64) ([]*raftpb.Entry, error) {
	v := &l.view
	v.Lock()
	defer v.Unlock()
	slots, err := l.spanLocked(lo, hi)
	if err != nil {
		return nil, err
	}
	entries := make([]*raftpb.Entry, hi-lo)
	for i, s := range slots {
		entries[i] = &raftpb.Entry{Index: new(lo + uint64(i)), Term: new(s.term), Type: s.kind.Enum()}
	}
	return entries, nil
}

// spanLocked returns the slots of the entries [lo, hi).
func (l *Log) spanLocked(lo, hi uint64) ([]slot, error) {
	switch v, snapshot := &l.view, l.view.manifest.snapshot.index; {
	case lo > snapshot && lo <= v.headEnd && hi <= v.headEnd+1:
		return v.head[lo-snapshot-1 : hi-snapshot-1], nil
	case lo <= v.base.index:
		return nil, raft.ErrCompacted
	case hi > l.lastIndexLocked()+1:
		return nil, raft.ErrUnavailable
	case hi <= lo:
		return nil, nil
	default:
		return v.slots[lo-v.base.index-1 : hi-v.base.index-1], nil
	}
}
