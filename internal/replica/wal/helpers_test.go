package wal

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/disk"
)

const testDir = "/data"

var testID = Identity{Cluster: "c", Shard: "leases", Replica: 2}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A machine is a disk and the witness that goes with it.
type machine struct {
	disk    *disk.Mem
	witness MemWitness
}

func foundedMachine(t testing.TB, seed uint64) *machine {
	m := &machine{disk: disk.NewMem(seed)}
	must(t, Found(m.disk, testDir, testID, []uint64{1, 2, 3}, stateAt(1)))
	return m
}

func (m *machine) tryOpen() (*Log, error) {
	m.disk.Kill()
	return Open(Options{FS: m.disk, Dir: testDir, Identity: testID, Witness: &m.witness, SegmentBytes: 6 << 10, CacheBytes: 2 << 10})
}

// open kills whatever ran on the machine, and opens its log.
func (m *machine) open(t testing.TB) *Log {
	t.Helper()
	l, err := m.tryOpen()
	must(t, err)
	return l
}

func (m *machine) reboot() {
	m.disk.Crash()
	m.witness = MemWitness{}
}

func (m *machine) clone() *machine { return &machine{m.disk.Clone(), m.witness} }

func (m *machine) paths(t testing.TB, suffix string) []string {
	names, err := m.disk.List(testDir)
	must(t, err)
	var paths []string
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, filepath.Join(testDir, name))
		}
	}
	return paths
}

func stateBytes(index uint64) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "state at %d;", index), 100)
}

func writing(state []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(state)
		return err
	}
}

func stateAt(index uint64) func(io.Writer) error { return writing(stateBytes(index)) }

func metaAt(index, term uint64) *raftpb.SnapshotMetadata {
	return &raftpb.SnapshotMetadata{Index: &index, Term: &term, ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3}}}
}

func snapshotBytes(t testing.TB, meta *raftpb.SnapshotMetadata, state []byte) []byte {
	var file bytes.Buffer
	must(t, encodeSnapshot(&file, testID, meta, writing(state)))
	return file.Bytes()
}

// entriesMessage has an entry of each size. Their data is mostly zeros, which
// must not pass for blank sectors.
func entriesMessage(first, term uint64, sizes ...int) *raftpb.Message {
	m := &raftpb.Message{Term: &term}
	for i, size := range sizes {
		e := &raftpb.Entry{Index: new(first + uint64(i)), Term: &term, Type: new(raftpb.EntryType(size % 3)), Data: make([]byte, size)}
		copy(e.Data, fmt.Sprint(e.GetIndex(), term))
		m.Entries = append(m.Entries, e)
	}
	return m
}

func appendEntries(t testing.TB, l *Log, term uint64, sizes ...int) {
	t.Helper()
	last, _ := l.LastIndex()
	must(t, l.Append([]*raftpb.Message{entriesMessage(last+1, term, sizes...)}))
}

func readEntries(t testing.TB, l *Log) []*raftpb.Entry {
	t.Helper()
	first, _ := l.FirstIndex()
	last, _ := l.LastIndex()
	entries, err := l.Entries(first, last+1, math.MaxUint64)
	must(t, err)
	return entries
}

func readState(l *Log) (meta *raftpb.SnapshotMetadata, state []byte, err error) {
	meta, err = l.ReadSnapshot(func(r io.Reader) error {
		state, err = io.ReadAll(r)
		return err
	})
	return meta, state, err
}

// busyMachine returns a proven log of several segments, with a snapshot at 5.
func busyMachine(t testing.TB) (*machine, *Log) {
	m := foundedMachine(t, 1)
	l := m.open(t)
	must(t, l.MarkProven())
	for i := range 10 {
		appendEntries(t, l, 2, 1200, 30)
		if i == 3 {
			must(t, l.SaveSnapshot(metaAt(5, 2), stateAt(5)))
			must(t, l.Truncate(0))
		}
	}
	return m, l
}
