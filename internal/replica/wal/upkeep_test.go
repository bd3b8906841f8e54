package wal

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/disk"
)

func TestWritesGoOnWhenTheDirectoryIsRemoved(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "replica")
	o := Options{FS: disk.Leaving(disk.OS(), dir, 1, 1), Dir: dir, Identity: testID, SegmentBytes: 2 << 20}
	must(t, Found(o.FS, dir, testID, []uint64{1, 2, 3}, stateAt(1)))
	l, err := Open(o)
	must(t, err)
	must(t, os.RemoveAll(dir))
	for range 4 {
		appendEntries(t, l, 2, 1<<20)
	}
	if l.CheckFiles() == nil {
		t.Fatal("the loss is not reported")
	}
	must(t, l.SaveSnapshot(metaAt(5, 2), stateAt(5)))
	must(t, errors.Join(l.Truncate(6), l.CheckFiles(), l.Close()))
	l, err = Open(o)
	must(t, err)
	if last, _ := l.LastIndex(); last != 5 || l.Standing().Lost {
		t.Errorf("last index %d, %+v", last, l.Standing())
	}
	must(t, l.Close())
}

// A crampedFS always has the same room.
type crampedFS struct{ disk.FS }

func (crampedFS) Free(string) (int64, error) { return 800 << 10, nil }

func TestAnUnprovenLogAsksForRoomForTheWriteThatFailed(t *testing.T) {
	o := Options{FS: disk.Leaving(crampedFS{foundedMachine(t, 1).disk}, testDir, 1, 1), Dir: testDir, Identity: testID}
	l, err := Open(o)
	must(t, err)
	must(t, l.CheckRoom())
	if err := l.Append([]*raftpb.Message{entriesMessage(2, 2, 1400<<10)}); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("a large write: %v", err)
	}
	must(t, l.Close())
	o.RoomBytes = l.Refused()
	l, err = Open(o)
	must(t, err)
	if err := l.CheckRoom(); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("CheckRoom: %v", err)
	}
}

func TestALogOnAFullDiskGivesWayToASnapshotThatFits(t *testing.T) {
	const logBytes = 2 << 20
	replace := func(snapshotBytes int) error {
		m := foundedMachine(t, 1)
		l := m.open(t)
		appendEntries(t, l, 2, logBytes)
		must(t, l.Close())
		l, err := Open(Options{FS: disk.Leaving(crampedFS{m.disk}, testDir, logBytes, logBytes), Dir: testDir, Identity: testID})
		must(t, err)
		state := make([]byte, snapshotBytes)
		_, _ = rand.Read(state) // never fails
		if err = l.SaveSnapshotToFree(metaAt(2, 2), writing(state)); errors.Is(err, syscall.ENOSPC) {
			return err
		}
		must(t, errors.Join(err, l.Truncate(3)))
		if sizes := l.Sizes(); sizes.SinceSnapshot >= logBytes {
			t.Errorf("the log stays: %+v", sizes)
		}
		return nil
	}
	must(t, replace(100<<10))
	must(t, replace(400<<10))
	must(t, replace(690<<10))
	if replace(750<<10) == nil {
		t.Error("a snapshot took the last eighth of the free space")
	}
}

func TestALogWithAGapIsFreedOnAFullDisk(t *testing.T) {
	const head, through, entryBytes = 10, 30, 100 << 10
	m, l := busyMachine(t)
	must(t, l.Leap(head, through, 3, ""))
	for filled := uint64(head + 1); filled < through; filled++ {
		appendEntries(t, l, 3, 1501)
		must(t, l.Fill(entriesMessage(filled, 3, entryBytes).GetEntries()))
	}
	want := readEntries(t, l)
	must(t, l.Close())
	l, err := Open(Options{FS: disk.Leaving(crampedFS{m.disk}, testDir, 1<<20, 1<<20), Dir: testDir, Identity: testID})
	must(t, err)
	must(t, l.SaveSnapshotToFree(metaAt(through-1, 3), stateAt(through-1)))
	must(t, l.Repack())
	m.reboot()
	l = m.open(t)
	if got := readEntries(t, l); len(got) != len(want) || l.Sizes().Total > entryBytes || l.Gap().After != through-1 {
		t.Errorf("it has %d of %d entries after %+v, in %+v", len(got), len(want), l.Gap(), l.Sizes())
	}
}
