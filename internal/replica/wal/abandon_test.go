package wal

import (
	"testing"

	"example.com/keyspace.git/internal/replica/disk"
)

// A log that is cut short must never pass for a sound one that has acknowledged less.
func TestAnAbandonedLogIsWholeOrLostAfterACrashAtAnyStep(t *testing.T) {
	for _, powerCut := range []bool{false, true} {
		for step, failed := 1, true; failed; step++ {
			m := foundedMachine(t, uint64(step))
			l := m.open(t)
			must(t, l.SetLineage(Lineage{History: History{Epoch: 7}}))
			must(t, l.MarkProven())
			for range 5 {
				appendEntries(t, l, 2, 4000, 4000)
			}
			before, fails := observe(t, l), failAt(m.disk, step, true)
			err := l.Abandon()
			if failed = *fails; !failed {
				must(t, err)
			}
			m.disk.SetHook(nil)
			if powerCut {
				m.reboot()
			}
			got := observe(t, m.open(t))
			if isEmpty := got.lost && got.last() == 0; !isEmpty && (!failed || got.String() != before.String()) {
				t.Fatalf("step %d, power cut %v: got %v, from %v", step, powerCut, got, before)
			}
			if names, _ := m.disk.List(testDir); !failed && (len(names) != 1 || got.epoch != 7) {
				t.Errorf("it leaves %v, in epoch %d", names, got.epoch)
			}
		}
	}
}

func TestALogIsAbandonedBeforeAnythingIsWritten(t *testing.T) {
	m := foundedMachine(t, 1)
	l := m.open(t)
	appendEntries(t, l, 2, 4000, 4000)
	removed := false
	m.disk.SetHook(func(op disk.Op, path string) error {
		if removed = removed || op == disk.OpRemove; op == disk.OpWrite && !removed {
			t.Errorf("%s needs room on the full disk", path)
		}
		return nil
	})
	must(t, l.Abandon())
}
