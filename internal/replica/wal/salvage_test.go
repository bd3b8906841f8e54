package wal

import (
	"errors"
	"math"
	"strings"
	"syscall"
	"testing"

	"example.com/keyspace.git/internal/replica/disk"
)

func (m *machine) remove(t *testing.T, suffix string) {
	for _, path := range m.paths(t, suffix) {
		must(t, m.disk.Remove(path))
	}
}

// The log has entries 2 to 5 in term 2, and the cache holds only the last two.
func TestASalvagedLogClaimsOnlyWhatItHolds(t *testing.T) {
	for name, c := range map[string]struct {
		removed           string
		index, term, last uint64
		lost              bool
	}{
		"entries that can be read":      {snapshotSuffix, 2, 2, 5, false},
		"entries that are cached":       {segmentSuffix, 3, 2, 5, false},
		"entries that are gone":         {segmentSuffix, 2, 2, 2, true},
		"a state ahead of the disk":     {segmentSuffix, 7, 2, 7, false},
		"entries that the state voided": {segmentSuffix, 4, 3, 4, false},
	} {
		t.Run(name, func(t *testing.T) {
			m, seal := foundedMachine(t, 1), Seal{Keepers: 2, Sum: 7}
			l := m.open(t)
			must(t, l.MarkProven())
			appendEntries(t, l, 2, 900, 900, 900, 900)
			must(t, l.SetSeal(seal))
			old := m.disk.Clone()
			m.remove(t, c.removed)
			must(t, l.Salvage(metaAt(c.index, c.term), stateAt(c.index)))
			must(t, l.Close())

			m.disk.Crash()
			l = m.open(t)
			hard, _, _ := l.InitialState()
			last, _ := l.LastIndex()
			if s := l.Standing(); s.Lost != c.lost || s.Proven == c.lost || (s.Seal == seal) == c.lost || last != c.last || hard.GetTerm() != c.term {
				t.Errorf("it ends at %d, with %v and %+v", last, hard, s)
			}
			_, err := l.Entries(c.index+1, last+1, math.MaxUint64)
			must(t, err)
			if m.disk = old; !m.open(t).Standing().Lost {
				t.Error("a copy of the old log passes for current")
			}
		})
	}
}

func TestADiscardedLogIsNotSalvaged(t *testing.T) {
	m := foundedMachine(t, 1)
	l := m.open(t)
	must(t, l.Discard(History{Epoch: 1}))
	must(t, l.Salvage(metaAt(1, 1), stateAt(1)))
	if s := m.open(t).Standing(); !s.Lost || s.Epoch != 1 {
		t.Errorf("it came back as %+v", s)
	}
}

// Without its seal a witnessed replica would vote before any keeper had heard of it, and a sealed copy would stay good.
func TestRewritingEntriesAfterARestartKeepsTheSeal(t *testing.T) {
	m, seal := foundedMachine(t, 1), Seal{Keepers: 2, Sum: 7}
	l := m.open(t)
	appendEntries(t, l, 2, 100)
	must(t, l.SetSeal(seal))
	l = m.open(t)
	m.remove(t, segmentSuffix)
	must(t, l.SaveSnapshot(metaAt(1, 1), stateAt(1)))
	must(t, l.Repack())
	l = m.open(t)
	if last, _ := l.LastIndex(); last != 2 || l.Standing().Seal != seal {
		t.Errorf("it ends at %d, with %+v", last, l.Standing())
	}
}

// An unreadableFS opens no segment.
type unreadableFS struct{ disk.FS }

func (u unreadableFS) Open(path string) (disk.File, error) {
	if strings.HasSuffix(path, segmentSuffix) {
		return nil, syscall.EIO
	}
	return u.FS.Open(path)
}

func TestSalvageGivesUpNoEntriesForAnErrorThatMayPass(t *testing.T) {
	m := foundedMachine(t, 1)
	l := m.open(t)
	appendEntries(t, l, 2, 900, 900, 900, 900)
	m.remove(t, snapshotSuffix)
	l.dir.fs = unreadableFS{m.disk}
	if err := l.Salvage(metaAt(1, 1), stateAt(1)); !errors.Is(err, syscall.EIO) {
		t.Fatalf("it ended with %v", err)
	}
	l.dir.fs = m.disk
	must(t, l.Salvage(metaAt(1, 1), stateAt(1)))
	if last, _ := m.open(t).LastIndex(); last != 5 {
		t.Errorf("it ends at %d", last)
	}
}
