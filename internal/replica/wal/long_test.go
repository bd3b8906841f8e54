package wal

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// Long segments, reads and snapshots are taken in pieces side by side.
func TestLongLogReadsBackInOrder(t *testing.T) {
	m := foundedMachine(t, 1)
	open := func() *Log {
		m.disk.Kill()
		l, err := Open(Options{FS: m.disk, Dir: testDir, Identity: testID, Witness: &m.witness, SegmentBytes: 16 << 20, CacheBytes: 1})
		must(t, err)
		return l
	}
	noise := make([]byte, 30*blockBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // never fails
	dataAt := func(index uint64) []byte { return noise[index:][:index%7*100_000] }
	const last = 250
	l := open()
	for index := uint64(2); index <= last; index++ {
		must(t, l.Append([]*raftpb.Message{{Term: new(uint64(2)), Entries: []*raftpb.Entry{{Index: &index, Term: new(uint64(2)), Data: dataAt(index)}}}}))
		if index == 2 {
			must(t, l.SaveSnapshot(metaAt(2, 2), writing(noise)))
		}
	}

	l = open()
	if _, state, err := readState(l); err != nil || !bytes.Equal(state, noise) {
		t.Fatalf("the snapshot came back as %d other bytes: %v", len(state), err)
	}
	entries, err := l.Entries(3, last+1, math.MaxUint64)
	if err != nil || len(entries) != last-2 {
		t.Fatalf("%d entries: %v", len(entries), err)
	}
	for i, e := range entries {
		if index := uint64(i + 3); e.GetIndex() != index || !bytes.Equal(e.GetData(), dataAt(index)) {
			t.Fatalf("entry %d came back as %d, with %d bytes", index, e.GetIndex(), len(e.GetData()))
		}
	}

	paths := m.paths(t, segmentSuffix)
	f, err := m.disk.Open(paths[len(paths)-3])
	must(t, err)
	_, err = f.WriteAt([]byte("damage"), 5<<20)
	must(t, errors.Join(err, f.Close()))
	if _, err := l.Entries(3, last+1, math.MaxUint64); !errors.Is(err, ErrCorrupt) {
		t.Errorf("reading damaged entries: %v", err)
	}
	if !open().Standing().Lost {
		t.Error("a damaged log opened as sound")
	}
}
