package wal

import (
	"errors"
	"io"
	"io/fs"
	"slices"

	"example.com/keyspace.git/internal/replica/disk"
)

// An open log reads its files only for a peer, so it would otherwise meet their damage at the next Open, when no state is left to replace them.

// A keptFile is a segment or a snapshot that the log needs. Its first size bytes are synced.
type keptFile struct {
	number uint64
	suffix string
	size   int64
}

// keptFiles returns the newest segment first, and the snapshot last.
func (l *Log) keptFiles() (files []keptFile) {
	v := &l.view
	v.Lock()
	defer v.Unlock()
	end := v.written
	for _, s := range slices.Backward(v.segments) {
		files, end = append(files, keptFile{s.number, segmentSuffix, end - s.start}), s.start
	}
	if index := v.manifest.snapshot.index; index != 0 {
		files = append(files, keptFile{index, snapshotSuffix, v.snapshot.size})
	}
	return files
}

// CheckFiles returns an error if the log could not be opened again, because a file has gone or was found damaged. It reads only
// the ends of each file, which shows one that was emptied, cut short or replaced. The log still takes writes.
// Reclaim, a newer snapshot and Truncate replace such files.
func (l *Log) CheckFiles() error {
	for _, kept := range l.keptFiles() {
		l.inspect(kept, func(disk.File) error { return nil })
	}
	return l.knownDamage()
}

// VerifyFiles is CheckFiles for every byte, read from the disk itself. It calls proceed with the size of each piece that it has read,
// and stops early if that returns false.
func (l *Log) VerifyFiles(proceed func(bytes int) bool) error {
	going := l.CheckFiles() == nil
	goOn := func(bytes int) bool {
		going = proceed(bytes)
		return going
	}
	for _, kept := range l.keptFiles() {
		if !going || l.knownDamage() != nil {
			break
		}
		l.inspect(kept, func(f disk.File) error {
			if f.Uncache(kept.size); kept.suffix == snapshotSuffix {
				return l.dir.verifyBlocks(f, kept, goOn)
			}
			return l.dir.verifySectors(kept, headerBytes, goOn)
		})
	}
	return l.knownDamage()
}

// inspect checks a file's ends, lets more check the rest, and notes any damage. An error of another kind says nothing of the file.
func (l *Log) inspect(kept keptFile, more func(disk.File) error) {
	path := l.dir.file(kept.number, kept.suffix)
	f, err := l.dir.fs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = corrupt(path, 0, "the file is missing")
	} else if err == nil {
		if err = l.dir.verifyEnds(f, kept); err == nil {
			err = more(f)
		}
		_ = f.Close() // it was only read
	}
	// These ignore a file that the log has given up meanwhile.
	if kept.suffix == snapshotSuffix {
		_ = l.noteSnapshotDamage(kept.number, err)
	} else {
		_ = l.noteSegmentDamage(kept.number, err)
	}
}

func (d directory) verifyEnds(f disk.File, kept keptFile) error {
	path, magic, owner := d.file(kept.number, kept.suffix), segmentMagic, d.id
	if kept.suffix == snapshotSuffix {
		magic, owner = snapshotMagic, d.id.anyReplica()
	}
	if size, err := f.Size(); err != nil {
		return err
	} else if size < kept.size {
		return corrupt(path, size, "the file ends early")
	}
	header := make([]byte, headerBytes)
	if _, err := f.ReadAt(header, 0); err != nil {
		return err
	}
	if _, err := checkHeader(path, header, magic, owner); err != nil {
		return corrupt(path, 0, "bad file header")
	}
	if kept.suffix == snapshotSuffix {
		return nil
	}
	return d.verifySectors(kept, max(kept.size-sectorBytes, headerBytes), func(int) bool { return true })
}

// verifySectors checks a segment from an offset on.
func (d directory) verifySectors(kept keptFile, at int64, proceed func(int) bool) error {
	for ; at < kept.size; at += blockBytes {
		payload, err := d.readPayload(kept.number, payloadOffset(at), payloadOffset(min(at+blockBytes, kept.size)))
		if err != nil || !proceed(len(payload)) {
			return err
		}
	}
	return nil
}

func (d directory) verifyBlocks(f disk.File, kept keptFile, proceed func(int) bool) error {
	blocks, err := newBlockReader(io.NewSectionReader(f, 0, kept.size), d.file(kept.number, kept.suffix), d.id)
	for going := true; going && err == nil && !blocks.ended; going = proceed(len(blocks.block)) {
		_, err = blocks.next()
	}
	return err
}

func (l *Log) knownDamage() error {
	l.view.Lock()
	defer l.view.Unlock()
	if spoilt := l.view.spoilt; spoilt.number >= l.view.segments[0].number {
		return spoilt.err
	}
	return l.view.snapshot.damage
}

// needsSnapshotAgain reports whether saving the newest snapshot once more would replace a lost file: its own, or the tail's.
func (l *Log) needsSnapshotAgain() bool {
	if l.CheckFiles() == nil {
		return false
	}
	v := &l.view
	v.Lock()
	defer v.Unlock()
	return v.snapshot.damage != nil || v.spoilt.number == v.segments[len(v.segments)-1].number
}

// noteSnapshotDamage returns err. If that shows a snapshot's file to be of no use, CheckFiles reports it until a newer one is saved.
func (l *Log) noteSnapshotDamage(index uint64, err error) error {
	if errors.Is(err, ErrCorrupt) || isUnreadable(err) {
		l.view.Lock()
		defer l.view.Unlock()
		if l.view.manifest.snapshot.index == index {
			l.view.snapshot.damage = err
		}
	}
	return err
}

type spoiltSegment struct {
	number uint64
	err    error
}

// noteSegmentDamage returns err. If that shows a segment to be damaged, CheckFiles reports it until it is truncated.
func (l *Log) noteSegmentDamage(number uint64, err error) error {
	if errors.Is(err, ErrCorrupt) || isUnreadable(err) {
		l.view.Lock()
		defer l.view.Unlock()
		if number > l.view.spoilt.number {
			l.view.spoilt = spoiltSegment{number, err}
		}
	}
	return err
}
