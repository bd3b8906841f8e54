package wal

import (
	"cmp"
	"errors"
	"slices"

	"example.com/keyspace.git/internal/replica/disk"
)

// A History names one line of a shard's life. Each founding, restore and forced
// recovery begins another. Logs of two histories have nothing to do with each other,
// whatever terms and indexes they share.
type History struct {
	// Epoch is above that of every history that was known where this one began. It sets the first revision.
	Epoch uint64
	// ID is drawn at random. It is 0 until the founders have met, and in histories that log format 1 began.
	ID uint64
}

// A Lineage says where a log comes from.
type Lineage struct {
	History
	Origin uint64 // a hash of the backup that the log was founded from, or 0
	Token  uint64 // this replica's share of the ID, if it was a founder
}

// SetLineage durably stores what Standing reports. A new history has no mileages.
func (l *Log) SetLineage(lineage Lineage) error {
	return l.amend(func(c *change) {
		if c.lineage.History != lineage.History {
			c.mileages = ""
		}
		c.lineage = lineage
	})
}

// PeekHistory returns the history of the log in a directory, which may be in use. It changes no file.
func PeekHistory(fs disk.FS, path string, id Identity) (History, error) {
	d := directory{fs, path, id}
	numbers, err := d.numbers(segmentSuffix)
	for s, unread := range d.scanBackward(numbers) {
		if unread == nil && len(s.records) > 0 {
			return s.records[len(s.records)-1].lineage.History, nil
		}
		err = cmp.Or(err, unread)
	}
	return History{}, cmp.Or(err, errNoSegments)
}

// PeekOwner returns whose log is in a directory, if a segment says. It reads only a header, so it is cheap beside a busy replica.
func PeekOwner(fs disk.FS, path string) (Identity, bool) {
	d := directory{fs: fs, path: path}
	numbers, _ := d.numbers(segmentSuffix)
	for _, number := range slices.Backward(numbers) {
		f, err := fs.Open(d.file(number, segmentSuffix))
		if err != nil {
			continue
		}
		header := make([]byte, headerBytes)
		_, _ = f.ReadAt(header, 0) // its checksum shows a failure
		_ = f.Close()
		_, err = checkHeader(path, header, segmentMagic, Identity{})
		if foreign, ok := errors.AsType[*foreignError](err); ok {
			return foreign.owner, true
		}
	}
	return Identity{}, false
}

// replaces reports whether this history was begun apart from another, and not before it.
func (h History) replaces(other History) bool {
	return h.Epoch > other.Epoch || h.Epoch == other.Epoch && h.ID != other.ID && h.ID != 0 && other.ID != 0
}

// Name returns one number that tells this history from others.
func (h History) Name() uint64 { return h.Epoch ^ h.ID }
