package wal

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/disk"
)

func TestRealFiles(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "a", "b")
	t.Cleanup(func() { must(t, RemoveMachineWitness(testID, dir)) })
	open := func() (*Log, error) {
		witness, err := MachineWitness(testID, dir)
		must(t, err)
		return Open(Options{FS: disk.OS(), Dir: dir, Identity: testID, Witness: witness})
	}
	must(t, Found(disk.OS(), dir, testID, []uint64{2}, stateAt(1)))
	if err := Found(disk.OS(), dir, testID, []uint64{2}, stateAt(1)); err == nil {
		t.Error("founded twice")
	}
	l, err := open()
	must(t, err)
	if _, err := open(); !errors.Is(err, disk.ErrLocked) {
		t.Errorf("a second Open: %v", err)
	}
	if s := l.Standing(); s.Lost || s.Proven {
		t.Errorf("a new log has standing %+v", s)
	}
	must(t, l.MarkProven())
	appendEntries(t, l, 2, 10, 5000)
	must(t, l.Append([]*raftpb.Message{{Term: new(uint64(2)), Commit: new(uint64(3))}}))
	must(t, l.Close())

	l, err = open()
	must(t, err)
	defer l.Close()
	hard, conf, _ := l.InitialState()
	if hard.GetCommit() != 3 || len(conf.Voters) != 1 || len(readEntries(t, l)) != 2 || l.Standing().Proven != disk.HasVolatile {
		t.Errorf("reopened with %v, %v, %+v", hard, conf, l.Standing())
	}
	files, _ := filepath.Glob(dir + "/*")
	for _, path := range append(files, dir) {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm()&0o077 != 0 || info.Size() > 32<<10 {
			t.Errorf("%s should be private and small: %v, %v", path, info, err)
		}
	}
}

func TestGroupTakesOneSyncAndReadersDoNotWaitForIt(t *testing.T) {
	m := foundedMachine(t, 1)
	l := m.open(t)
	syncs := 0
	m.disk.SetHook(func(op disk.Op, _ string) error {
		if op == disk.OpSync {
			syncs++
			if len(readEntries(t, l)) != 0 || l.Sizes().SinceSnapshot != 0 || l.Standing().Lost {
				t.Error("entries are visible before their sync")
			}
		}
		return nil
	})
	must(t, l.Append([]*raftpb.Message{entriesMessage(2, 2, 5, 5), entriesMessage(3, 3, 5), entriesMessage(4, 3, 5)}))
	must(t, l.Append([]*raftpb.Message{{Term: new(uint64(3)), Commit: new(uint64(4))}, {}}))
	if hard, _, _ := l.InitialState(); syncs != 1 || hard.GetCommit() != 4 {
		t.Errorf("%d syncs, hard state %v", syncs, hard)
	}
}

func TestEntriesLimits(t *testing.T) {
	_, l := busyMachine(t)
	for limit, want := range map[uint64]int{0: 1, 1400: 2, math.MaxUint64: 6} {
		if entries, err := l.Entries(2, 8, limit); err != nil || len(entries) != want {
			t.Errorf("limit %d: %d entries, %v", limit, len(entries), err)
		}
	}
	if _, err := l.Entries(1, 3, 0); !errors.Is(err, raft.ErrCompacted) {
		t.Errorf("before the first: %v", err)
	}
	if _, err := l.Entries(21, 23, 0); !errors.Is(err, raft.ErrUnavailable) {
		t.Errorf("after the last: %v", err)
	}
}

func TestTruncateFreesWhatIsNotInUse(t *testing.T) {
	m, l := busyMachine(t)
	_, sending, err := l.OpenSnapshot()
	must(t, err)
	must(t, l.SaveSnapshot(metaAt(21, 2), stateAt(21)))
	must(t, l.Truncate(15))
	if first, _ := l.FirstIndex(); first <= 2 || first > 15 || len(m.paths(t, snapshotSuffix)) != 2 {
		t.Errorf("first index %d, files %v", first, m.paths(t, ""))
	}
	peer := (&machine{disk: disk.NewMem(1)}).open(t)
	meta, err := peer.ReceiveSnapshot(sending)
	must(t, errors.Join(err, sending.Close()))
	must(t, peer.Append([]*raftpb.Message{{Snapshot: &raftpb.Snapshot{Metadata: meta}}}))
	if got := observe(t, peer); got.snapshot != (entryID{5, 2}) {
		t.Errorf("the peer holds %v", got)
	}
	must(t, l.Truncate(math.MaxUint64))
	if sizes := l.Sizes(); len(m.paths(t, "")) != 2 || sizes.SinceSnapshot != 0 || sizes.Total != sizes.Snapshot+headerBytes+2*sectorBytes { // a write for each Truncate
		t.Errorf("sizes %+v, files %v", sizes, m.paths(t, ""))
	}
}

func TestAnEndedSegmentGoesThoughEntriesFollowTheSnapshot(t *testing.T) {
	m, l := busyMachine(t)
	old := m.paths(t, segmentSuffix)
	through, err := l.EndSegment()
	must(t, err)
	appendEntries(t, l, 2, 1, 1)
	must(t, l.SaveSnapshot(metaAt(through+1, 2), stateAt(through+1)))
	must(t, l.Truncate(math.MaxUint64))
	if left := m.paths(t, segmentSuffix); slices.Contains(left, old[len(old)-1]) {
		t.Errorf("the files were %v, and are %v", old, left)
	}
	if last, _ := m.open(t).LastIndex(); last != through+2 {
		t.Errorf("the log ends at %d, not %d", last, through+2)
	}
}

func TestLargeSnapshotRoundTrip(t *testing.T) {
	state := make([]byte, 3*blockBytes+17)
	_, _ = rand.NewChaCha8([32]byte{}).Read(state[:2*blockBytes])
	m, l := busyMachine(t)
	must(t, l.SaveSnapshot(metaAt(9, 2), writing(state)))
	if _, got, err := readState(m.open(t)); err != nil || !bytes.Equal(got, state) {
		t.Errorf("read %d of %d bytes, %v", len(got), len(state), err)
	}
}

func TestReceiveRefusesPartialSnapshots(t *testing.T) {
	m, l := busyMachine(t)
	file, files := snapshotBytes(t, metaAt(50, 3), stateBytes(50)), len(m.paths(t, ""))
	for size := range file {
		if _, err := l.ReceiveSnapshot(bytes.NewReader(file[:size])); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("%d of %d bytes: %v", size, len(file), err)
		}
	}
	if len(m.paths(t, "")) != files {
		t.Errorf("left %v", m.paths(t, ""))
	}
	appendEntries(t, l, 2, 1)
}

func TestReadsBesideAppendsAndTruncation(t *testing.T) {
	t.Parallel()
	_, l := busyMachine(t)
	done := make(chan struct{})
	var others sync.WaitGroup
	repeat := func(do func(first, last uint64) error) {
		others.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
				}
				first, _ := l.FirstIndex()
				last, _ := l.LastIndex()
				if err := do(first, last); err != nil && !errors.Is(err, raft.ErrCompacted) {
					t.Error(err)
					return
				}
			}
		})
	}
	repeat(func(_, last uint64) error {
		return errors.Join(l.SaveSnapshot(metaAt(last, 2), stateAt(last)), l.Truncate(last))
	})
	repeat(func(first, last uint64) error {
		_, err := l.Entries(first, last+1, math.MaxUint64)
		return err
	})
	repeat(func(_, _ uint64) error {
		_, err := l.ReadSnapshot(func(io.Reader) error { return nil })
		return err
	})
	for range 1000 {
		appendEntries(t, l, 2, 900)
	}
	close(done)
	others.Wait()
}
