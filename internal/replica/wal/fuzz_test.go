package wal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/disk"
)

// Whatever a segment holds, Open gives a log that can be read and written. With
// mend set the checksums are made right, so that the decoder behind them is reached.
func FuzzSegment(f *testing.F) {
	original := foundedMachine(f, 1)
	l := original.open(f)
	appendEntries(f, l, 2, 3, 600)
	must(f, l.Append([]*raftpb.Message{entriesMessage(3, 3, 0, 9)}))
	path := original.paths(f, segmentSuffix)[0]
	f.Add(original.disk.Contents(path)[headerBytes:l.tail.offset], true)
	f.Fuzz(func(t *testing.T, sectors []byte, mend bool) {
		file := append(encodeHeader(segmentMagic, formatVersion, testID), sectors...)
		for at := headerBytes; mend && at+sectorBytes <= len(file); at += sectorBytes {
			binary.LittleEndian.PutUint32(file[at:], sectorChecksum(file[at:], int64(at)))
		}
		m := &machine{disk: original.disk.Clone()}
		m.disk.SetContents(path, file)
		l := m.open(t)
		before := len(readEntries(t, l))
		l.Sizes()
		appendEntries(t, l, 9, 5)
		if after := len(readEntries(t, m.open(t))); after != before+1 {
			t.Fatalf("%d entries became %d", before, after)
		}
	})
}

// A snapshot is refused, or else stored exactly as it came.
func FuzzSnapshot(f *testing.F) {
	f.Add(snapshotBytes(f, metaAt(7, 2), stateBytes(7))[headerBytes:], true)
	f.Fuzz(func(t *testing.T, blocks []byte, mend bool) {
		file := append(encodeHeader(snapshotMagic, formatVersion, testID.anyReplica()), blocks...)
		var checksum uint32
		for rest := file[headerBytes:]; mend && len(rest) >= blockHeaderBytes; {
			end := min(blockHeaderBytes+int(binary.LittleEndian.Uint32(rest[4:])), len(rest))
			checksum = crc32.Update(checksum, castagnoli, rest[4:end])
			binary.LittleEndian.PutUint32(rest, checksum)
			rest = rest[end:]
		}
		m := &machine{disk: disk.NewMem(1)}
		l := m.open(t)
		meta, err := l.ReceiveSnapshot(bytes.NewReader(file))
		if err != nil {
			return
		}
		must(t, l.Append([]*raftpb.Message{{Snapshot: &raftpb.Snapshot{Metadata: meta}}}))
		if stored := m.disk.Contents(m.paths(t, snapshotSuffix)[0]); !bytes.HasPrefix(file, stored) {
			t.Fatal("stored other bytes than were sent")
		}
		_, _, _ = readState(l) // may refuse the compression, but must not panic
	})
}
