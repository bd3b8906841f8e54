package wal

import (
	"math"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/replica/disk"
)

// mixedMachine has several segments' worth of entries after a gap, among others that filled it and that a snapshot covers.
func mixedMachine(t *testing.T) (*machine, *Log) {
	const head, through = 10, 30
	m, l := busyMachine(t)
	must(t, l.Leap(head, through, 3, "the members"))
	for filled := uint64(head + 1); filled < through; filled++ {
		appendEntries(t, l, 3, int(l.segmentBytes/8))
		must(t, l.Fill(entriesMessage(filled, 3, int(l.segmentBytes/2)).GetEntries()))
	}
	must(t, l.SaveSnapshotToFree(metaAt(through-1, 3), stateAt(through-1)))
	return m, l
}

func entriesOf(t *testing.T, l *Log) string { return model{entries: readEntries(t, l)}.String() }

// A watchedFS calls opening before it opens a segment.
type watchedFS struct {
	disk.FS
	opening func()
}

func (w *watchedFS) Open(path string) (disk.File, error) {
	if w.opening != nil && strings.HasSuffix(path, segmentSuffix) {
		w.opening()
	}
	return w.FS.Open(path)
}

func watchedLog(t *testing.T) (*watchedFS, *Log) {
	m, l := mixedMachine(t)
	must(t, l.Close())
	files := &watchedFS{FS: m.disk}
	l, err := Open(Options{FS: files, Dir: testDir, Identity: testID, SegmentBytes: l.segmentBytes, CacheBytes: 1})
	must(t, err)
	return files, l
}

func TestALogWithMuchAfterItsGapIsFreed(t *testing.T) {
	files, l := watchedLog(t)
	want, before := entriesOf(t, l), l.Sizes().Total
	files.opening = func() {
		if total := l.Sizes().Total; total > before {
			t.Errorf("it grew from %d to %d bytes", before, total)
		}
	}
	must(t, l.Repack())
	if got := entriesOf(t, l); got != want || l.Sizes().Total > before/2 {
		t.Errorf("it went from %d bytes to %+v, and has\n%s, want\n%s", before, l.Sizes(), got, want)
	}
}

func TestAReadFollowsEntriesThatAreMoved(t *testing.T) {
	files, l := watchedLog(t)
	want := entriesOf(t, l)
	files.opening = func() {
		files.opening = nil
		must(t, l.Repack())
	}
	if got := entriesOf(t, l); got != want || l.Err() != nil || l.CheckFiles() != nil {
		t.Errorf("got\n%s, want\n%s: %v, %v", got, want, l.Err(), l.CheckFiles())
	}
}

func TestAPowerCutAtAnyStepOfRepackingLosesNothing(t *testing.T) {
	t.Parallel()
	mixed, l := mixedMachine(t)
	want, gap := entriesOf(t, l), l.Gap()
	for step, cut := 1, true; cut; step++ {
		m := mixed.clone()
		l = m.open(t)
		failed := failAt(m.disk, step, true)
		err := l.Repack()
		if cut = *failed; !cut {
			must(t, err)
		}
		m.reboot()
		m.disk.SetHook(nil)
		l = m.open(t)
		if got := entriesOf(t, l); got != want || l.Gap() != gap || l.Standing().Lost {
			t.Fatalf("step %d: after %+v it has\n%s, want\n%s", step, l.Gap(), got, want)
		}
		must(t, l.Fill(entriesMessage(gap.Through, 3, 1).GetEntries()))
		must(t, l.Truncate(math.MaxUint64))
		if got := (model{entries: readEntries(t, m.open(t))[1:]}).String(); got != want {
			t.Fatalf("step %d: with the gap filled it has\n%s, want\n%s", step, got, want)
		}
	}
}
