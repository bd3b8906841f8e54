package wal

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
)

// A storedFile is a segment or a snapshot that Open has found.
type storedFile struct {
	number uint64
	suffix string
	ours   bool // its header can be read, and says so
}

// survey lists the segments and snapshots. One of another identity or format version is an error.
func (d directory) survey() ([]storedFile, error) {
	var files []storedFile
	for _, kind := range []struct {
		suffix, magic string
		owner         Identity
	}{{segmentSuffix, segmentMagic, d.id}, {snapshotSuffix, snapshotMagic, d.id.anyReplica()}} {
		numbers, err := d.numbers(kind.suffix)
		if err != nil {
			return nil, err
		}
		for _, number := range numbers {
			path := d.file(number, kind.suffix)
			_, err := checkHeader(path, d.readHeader(path), kind.magic, kind.owner)
			if err != nil && !errors.Is(err, ErrCorrupt) {
				return nil, err
			}
			files = append(files, storedFile{number, kind.suffix, err == nil})
		}
	}
	return files, nil
}

// readHeader returns what can be read of a file's header. If the log needs the file, reading it will meet the error again.
func (d directory) readHeader(path string) []byte {
	f, err := d.fs.Open(path)
	if err != nil {
		return nil
	}
	defer func() { _ = f.Close() }()
	header, _ := io.ReadAll(io.NewSectionReader(f, 0, headerBytes))
	return header
}

// clearUnused takes away the files that the log does not name. It deletes only what the log has replaced, as an
// interrupted snapshot, truncation or new segment leaves it. Any other may be the last copy of something, and is set aside.
func (l *Log) clearUnused(lost bool) error {
	files, err := l.dir.survey()
	if err != nil {
		return err
	}
	if err := l.dir.removeWhere(tempSuffix, func(uint64) bool { return true }); err != nil {
		return err
	}
	for _, f := range files {
		replaceable := f.ours && !lost && (f.suffix == segmentSuffix || f.number <= l.lastIndexLocked())
		switch path := l.dir.file(f.number, f.suffix); {
		case slices.Contains(l.filesLocked(), filepath.Base(path)):
		case replaceable:
			err = l.dir.fs.Remove(path)
		default:
			err = l.dir.setAside(path)
		}
		if err != nil {
			return err
		}
	}
	// A removed segment that came back after a power cut would pass for the newest.
	return l.dir.fs.SyncDir(l.dir.path)
}

// filesLocked returns the names of the files that the log needs.
func (l *Log) filesLocked() (names []string) {
	for _, s := range l.view.segments {
		names = append(names, fileName(s.number, segmentSuffix))
	}
	if index := l.view.manifest.snapshot.index; index != 0 {
		names = append(names, fileName(index, snapshotSuffix))
	}
	return names
}

// setAside renames a file out of the way, and never in place of one that was set aside before.
func (d directory) setAside(path string) error {
	names, err := d.fs.List(d.path)
	if err != nil {
		return err
	}
	aside := path + asideSuffix
	for n := 2; slices.Contains(names, filepath.Base(aside)); n++ {
		aside = fmt.Sprintf("%s.%d%s", path, n, asideSuffix)
	}
	return d.fs.Rename(path, aside)
}
