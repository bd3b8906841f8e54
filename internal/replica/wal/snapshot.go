package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/replica/disk"
)

// A snapshotFile describes a durable snapshot.
type snapshotFile struct {
	meta   *raftpb.SnapshotMetadata // never changed
	size   int64
	damage error // found while it was read for a peer
}

func idOf(meta *raftpb.SnapshotMetadata) entryID { return entryID{meta.GetIndex(), meta.GetTerm()} }

// publishSnapshot makes the file of a snapshot from what fill writes. Its size is 0 if that is not known.
func (d directory) publishSnapshot(temp uint64, meta *raftpb.SnapshotMetadata, size int64, fill func(io.Writer) error) (snapshotFile, error) {
	file := snapshotFile{meta: proto.CloneOf(meta)}
	err := d.publish(temp, d.file(meta.GetIndex(), snapshotSuffix), disk.Background, func(f disk.File) (err error) {
		if size > 0 {
			if err := f.Truncate(size); err != nil {
				return err
			}
		}
		if err = fill(io.NewOffsetWriter(f, 0)); err == nil {
			file.size, err = f.Size()
		}
		return err
	})
	return file, err
}

func (d directory) writeSnapshot(temp uint64, meta *raftpb.SnapshotMetadata, writeState func(io.Writer) error) (snapshotFile, error) {
	return d.publishSnapshot(temp, meta, 0, func(w io.Writer) error { return encodeSnapshot(w, d.id, meta, writeState) })
}

// openSnapshot opens the snapshot that a manifest names.
func (d directory) openSnapshot(id entryID) (*blockReader, *onceReader, error) {
	path := d.file(id.index, snapshotSuffix)
	f, err := d.fs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, corrupt(path, 0, "the file is missing")
	} else if err != nil {
		return nil, nil, err
	}
	r := &onceReader{file: f}
	blocks, err := newBlockReader(r, path, d.id)
	if err == nil && idOf(blocks.meta) != id {
		err = corrupt(path, headerBytes, "the file holds another snapshot")
	}
	if err != nil {
		return nil, nil, errors.Join(err, r.Close())
	}
	return blocks, r, nil
}

// verifySnapshot checks a snapshot as far as its metadata, or the whole of it.
func (d directory) verifySnapshot(id entryID, whole bool) (snapshotFile, error) {
	blocks, f, err := d.openSnapshot(id)
	if err != nil {
		return snapshotFile{}, err
	}
	size, err := f.file.Size()
	if err == nil && whole {
		err = blocks.file().drain(io.Discard)
	}
	return snapshotFile{meta: blocks.meta, size: size}, errors.Join(err, f.Close())
}

// SaveSnapshot stores what writeState writes as the state at an index of the
// log. Appends go on meanwhile. It does nothing if the log has, or gets in the
// meantime, a snapshot as new, unless saving that again replaces a lost file.
// If the file cannot be written the log stays usable.
func (l *Log) SaveSnapshot(meta *raftpb.SnapshotMetadata, writeState func(io.Writer) error) error {
	return l.saveSnapshot(meta, 0, writeState)
}

// SaveSnapshotToFree is SaveSnapshot for a full disk. It first calls writeState to measure the snapshot, and saves it only if it is
// smaller than the files that it replaces. Since it is then sure to free space, it may borrow more of the disk's reserve: see disk.Leaving.
func (l *Log) SaveSnapshotToFree(meta *raftpb.SnapshotMetadata, writeState func(io.Writer) error) error {
	sizes := l.Sizes()
	free, err := l.dir.fs.Free(l.dir.path)
	m := measure{most: min(sizes.Snapshot+sizes.SinceSnapshot, free)}
	if err == nil {
		err = encodeSnapshot(&m, l.dir.id, meta, writeState)
	}
	if err != nil {
		return fmt.Errorf("measure snapshot %d: %w", meta.GetIndex(), err)
	}
	return l.saveSnapshot(meta, m.bytes, writeState)
}

// A measure counts what is written to it, up to a limit.
type measure struct{ bytes, most int64 }

func (m *measure) Write(p []byte) (int, error) {
	if m.bytes += int64(len(p)); m.bytes > m.most {
		return 0, syscall.ENOSPC
	}
	return len(p), nil
}

func (l *Log) saveSnapshot(meta *raftpb.SnapshotMetadata, size int64, writeState func(io.Writer) error) error {
	id := idOf(meta)
	l.view.Lock()
	newest, err := l.view.manifest.snapshot.index, l.view.failure
	l.view.Unlock()
	again := id.index == newest && l.needsSnapshotAgain()
	if err != nil || id.index <= newest && !again {
		return err
	}
	file, err := l.dir.publishSnapshot(l.temps.Add(1), meta, size, func(w io.Writer) error { return encodeSnapshot(w, l.dir.id, meta, writeState) })
	if err != nil {
		return fmt.Errorf("save snapshot %d: %w", id.index, err)
	}
	l.tail.Lock()
	defer l.tail.Unlock()
	c := change{manifest: l.view.manifest, file: &file}
	if id.index < c.snapshot.index || id.index == c.snapshot.index && !again {
		return nil
	}
	if !l.passesThroughLocked(id) {
		return fmt.Errorf("save snapshot %d of term %d: the log has no such entry", id.index, id.term)
	}
	c.snapshot = id
	return l.write(c)
}

// ReceiveSnapshot checks and stores what a peer's OpenSnapshot yields, and reads
// nothing past its end. The snapshot takes effect when Append is given it.
func (l *Log) ReceiveSnapshot(r io.Reader) (*raftpb.SnapshotMetadata, error) {
	if err := l.Err(); err != nil {
		return nil, err
	}
	blocks, err := newBlockReader(r, "a peer's snapshot", l.dir.id)
	if err != nil {
		return nil, err
	}
	l.view.Lock()
	outdated := blocks.meta.GetIndex() <= l.view.manifest.snapshot.index
	l.view.Unlock()
	if outdated { // Raft will ignore it
		return blocks.meta, blocks.file().drain(io.Discard)
	}
	file, err := l.dir.publishSnapshot(l.temps.Add(1), blocks.meta, 0, blocks.file().drain)
	if err != nil {
		return nil, fmt.Errorf("receive snapshot %d: %w", blocks.meta.GetIndex(), err)
	}
	l.view.Lock()
	defer l.view.Unlock()
	l.view.staged = append(l.view.staged, file)
	return blocks.meta, nil
}

func (l *Log) findStaged(id entryID) *snapshotFile {
	l.view.Lock()
	defer l.view.Unlock()
	for _, file := range l.view.staged {
		if idOf(file.meta) == id {
			return &file
		}
	}
	return nil
}

// ReadSnapshot passes the newest snapshot's state to readState. Without a
// snapshot it returns nil metadata. Damage is ErrCorrupt, and fails the log.
func (l *Log) ReadSnapshot(readState func(io.Reader) error) (*raftpb.SnapshotMetadata, error) {
	r, err := l.newSnapshotReader((*blockReader).state, func(_ uint64, err error) error { return l.noteDamage(err) })
	if r == nil {
		return nil, err
	}
	err = readState(r)
	if err == nil || errors.Is(r.chunks.err, ErrCorrupt) { // which readState may not have wrapped
		err = l.noteDamage(r.chunks.drain(io.Discard))
	}
	if err = errors.Join(err, r.Close()); err != nil {
		return nil, err
	}
	return r.meta, nil
}

// A SnapshotSource is a snapshot's file. Read checks it. ReadAt does not, and is for sending a part again.
type SnapshotSource interface {
	io.ReadCloser
	io.ReaderAt
}

// OpenSnapshot returns the newest snapshot's file, for a peer's ReceiveSnapshot.
// The file stays until the reader is closed. Damage is ErrCorrupt, and CheckFiles reports it.
func (l *Log) OpenSnapshot() (*raftpb.SnapshotMetadata, SnapshotSource, error) {
	r, err := l.newSnapshotReader((*blockReader).file, l.noteSnapshotDamage)
	if err != nil {
		return nil, nil, err
	} else if r == nil {
		return nil, nil, errors.New("the log has no snapshot")
	}
	return r.meta, r, nil
}

// A snapshotReader keeps Truncate from removing the file that it reads.
type snapshotReader struct {
	log    *Log
	meta   *raftpb.SnapshotMetadata
	chunks *chunkReader
	file   *onceReader
	note   func(index uint64, err error) error
}

// newSnapshotReader returns nil if there is no snapshot. Its errors pass through note.
func (l *Log) newSnapshotReader(content func(*blockReader) *chunkReader, note func(uint64, error) error) (*snapshotReader, error) {
	l.view.Lock()
	id := l.view.manifest.snapshot
	if id.index == 0 {
		l.view.Unlock()
		return nil, nil
	}
	l.view.readers[id.index]++
	l.view.Unlock()
	blocks, file, err := l.dir.openSnapshot(id)
	if err != nil {
		l.endRead(id.index)
		return nil, note(id.index, err)
	}
	return &snapshotReader{l, blocks.meta, content(blocks), file, note}, nil
}

func (l *Log) endRead(index uint64) {
	l.view.Lock()
	defer l.view.Unlock()
	if l.view.readers[index]--; l.view.readers[index] == 0 {
		delete(l.view.readers, index)
	}
}

func (r *snapshotReader) Read(p []byte) (int, error) {
	n, err := r.chunks.Read(p)
	return n, r.note(r.meta.GetIndex(), err)
}

func (r *snapshotReader) ReadAt(p []byte, offset int64) (int, error) {
	return r.file.file.ReadAt(p, offset)
}

func (r *snapshotReader) Close() error {
	err := r.file.Close()
	if !errors.Is(err, fs.ErrClosed) {
		r.log.endRead(r.meta.GetIndex())
	}
	return err
}
