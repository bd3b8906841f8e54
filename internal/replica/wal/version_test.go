package wal

import (
	"bytes"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/wire/codec"
)

// writtenBy gives every segment the header of an older format.
func (m *machine) writtenBy(t *testing.T, version uint64) {
	for _, path := range m.paths(t, segmentSuffix) {
		m.disk.SetContents(path, slices.Concat(encodeHeader(segmentMagic, version, testID), m.disk.Contents(path)[headerBytes:]))
	}
}

// newestVersion returns the format that any build meets first.
func (m *machine) newestVersion(t *testing.T) uint64 {
	r := codec.NewReader(m.disk.Contents(slices.Max(m.paths(t, segmentSuffix)))[4+len(segmentMagic):])
	return r.Uint()
}

func TestOlderBuildsRefuseALogFromItsFirstNewEntry(t *testing.T) {
	const lastReleased = 3
	for name, store := range map[string]func(*Log) error{
		"entry": func(l *Log) error { return l.Append([]*raftpb.Message{entriesMessage(22, 3, 10)}) },
		"peer's snapshot": func(l *Log) error {
			meta, err := l.ReceiveSnapshot(bytes.NewReader(snapshotBytes(t, metaAt(30, 3), stateBytes(30))))
			if err != nil {
				return err
			}
			return l.Append([]*raftpb.Message{{Snapshot: &raftpb.Snapshot{Metadata: meta}}})
		},
	} {
		for version := uint64(1); version <= lastReleased; version++ {
			original, _ := busyMachine(t)
			original.writtenBy(t, version)
			l := original.open(t)
			for term := range uint64(20) { // enough to end a segment
				must(t, l.Append([]*raftpb.Message{{Term: new(3 + term)}}))
			}
			must(t, l.SetSeal(Seal{Keepers: 2, Sum: 7}))
			must(t, l.Close())
			if got := original.newestVersion(t); got != version {
				t.Fatalf("with no new entry, format %d became %d", version, got)
			}
			for step, failed := 1, true; failed; step++ {
				m := original.clone()
				l := m.open(t)
				failAt(m.disk, step, false)
				failed = store(l) != nil
				if m.disk.SetHook(nil); failed {
					if l = m.open(t); observe(t, l).last() == 21 {
						must(t, store(l))
					}
				}
				m.reboot()
				if got := m.newestVersion(t); got <= lastReleased {
					t.Fatalf("%s, error at step %d: the log has format %d", name, step, got)
				}
				if got := observe(t, m.open(t)); got.lost || got.last() == 21 {
					t.Fatalf("%s, error at step %d: %v", name, step, got)
				}
			}
		}
	}
}
