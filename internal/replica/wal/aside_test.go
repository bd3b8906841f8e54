package wal

import (
	"bytes"
	"slices"
	"strings"
	"testing"
)

func (m *machine) allContents(t *testing.T) (all [][]byte) {
	for _, path := range m.paths(t, "") {
		all = append(all, m.disk.Contents(path))
	}
	return all
}

func (m *machine) wantKept(t *testing.T, files [][]byte) {
	t.Helper()
	now := m.allContents(t)
	for _, file := range files {
		if !slices.ContainsFunc(now, func(b []byte) bool { return bytes.Equal(b, file) }) {
			t.Fatalf("a file of %d bytes is gone, and these are left: %v", len(file), m.paths(t, ""))
		}
	}
}

func TestSettingAsideKeepsEveryFileWhereverItIsInterrupted(t *testing.T) {
	for _, lost := range []string{segmentSuffix, snapshotSuffix} {
		for step, failed := 1, true; failed; step++ {
			m, _ := busyMachine(t)
			for _, path := range m.paths(t, lost) {
				m.disk.SetContents(path, nil)
			}
			files, hit := m.allContents(t), failAt(m.disk, step, true)
			_, _ = m.tryOpen()
			failed = *hit
			m.disk.SetHook(nil)
			m.reboot()
			wantEmptyAndLost(t, m, "")
			m.wantKept(t, files)
		}
	}
}

func TestSettingAsideKeepsWhatWasSetAsideBefore(t *testing.T) {
	m, l := busyMachine(t)
	var files [][]byte
	for term := range uint64(3) { // each time with another snapshot of the same name
		files = append(files, m.allContents(t)...)
		must(t, l.Discard(History{}))
		l = m.open(t)
		appendEntries(t, l, 3+term, 1, 2, 3, 4, 5)
		must(t, l.SaveSnapshot(metaAt(5, 3+term), stateAt(term)))
	}
	m.wantKept(t, files)
}

func TestASnapshotPastTheLogsEndIsKept(t *testing.T) {
	m, l := busyMachine(t)
	later := snapshotBytes(t, metaAt(99, 2), stateBytes(99))
	m.disk.SetContents(l.dir.file(99, snapshotSuffix), later)
	if s := m.open(t).Standing(); !s.Proven {
		t.Errorf("standing %+v", s)
	}
	m.wantKept(t, [][]byte{later})
}

func TestForeignFilesBesideTheLogAreRefusedAndKept(t *testing.T) {
	for name, header := range map[string][]byte{
		fileName(0, segmentSuffix):  encodeHeader(segmentMagic, formatVersion, Identity{"other", "leases", 2}),
		fileName(3, snapshotSuffix): encodeHeader(snapshotMagic, snapshotVersion, Identity{"other", "leases", 0}),
	} {
		for _, logIsGone := range []bool{false, true} {
			m, _ := busyMachine(t)
			for _, path := range m.paths(t, segmentSuffix) {
				if logIsGone {
					m.disk.SetContents(path, nil)
				}
			}
			m.disk.SetContents(testDir+"/"+name, header)
			before := m.paths(t, "")
			if _, err := m.tryOpen(); err == nil || !strings.Contains(err.Error(), name) || !slices.Equal(m.paths(t, ""), before) {
				t.Errorf("%s: %v, and these are left: %v", name, err, m.paths(t, ""))
			}
		}
	}
}
