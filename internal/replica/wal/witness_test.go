package wal

import (
	"testing"

	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/wire/version"
)

// Another user has restored the directory, so the service's witness still tells of the log before.
func TestAWitnessDoesNotCallALaterHistoryLost(t *testing.T) {
	for history, lost := range map[History]bool{{Epoch: 6, ID: 9}: false, {Epoch: 6}: false, {Epoch: 5, ID: 9}: false, {Epoch: 5, ID: 7}: true, {Epoch: 5}: true, {Epoch: 4, ID: 9}: true} {
		before, after := foundedMachine(t, 1), foundedMachine(t, 2)
		l := before.open(t)
		must(t, l.SetLineage(Lineage{History: History{Epoch: 5, ID: 7}}))
		must(t, l.MarkProven())
		for range 5 {
			appendEntries(t, l, 2, 10)
		}
		must(t, after.open(t).SetLineage(Lineage{History: history}))
		after.witness = before.witness
		if s := after.open(t).Standing(); s.Lost != lost || s.Proven {
			t.Errorf("the standing is %+v", s)
		}
	}
}

func TestAWitnessThatIsRemovedReturnsWithTheNextWrite(t *testing.T) {
	if !disk.HasVolatile {
		t.Skip("no witness outlives its process here")
	}
	dir := t.TempDir()
	w, err := MachineWitness(testID, dir)
	must(t, err)
	t.Cleanup(func() { must(t, RemoveMachineWitness(testID, dir)) })
	must(t, RemoveMachineWitness(testID, dir))
	want := Testimony{Write: 7, Run: 9, Proven: true, History: History{Epoch: 1, ID: 3}}
	must(t, w.Store(want))
	w, err = MachineWitness(testID, dir)
	must(t, err)
	if seen, err := w.Load(); err != nil || seen != want {
		t.Errorf("the next start finds %+v, %v", seen, err)
	}
}

// An older build would drop them, and the log would then look older than its peers know it to be.
func TestMileagesShutOutOlderBuildsAndEndWithTheirHistory(t *testing.T) {
	m := foundedMachine(t, 1)
	must(t, m.open(t).SetMileages("far"))
	m.reboot()
	l := m.open(t)
	if l.Standing().Mileages != "far" || l.Required() < version.Oldest {
		t.Errorf("the log requires version %d, and has %+v", l.Required(), l.Standing())
	}
	if must(t, l.SetLineage(Lineage{History: History{Epoch: 1}})); m.open(t).Standing().Mileages != "" {
		t.Error("a new history has the mileages of the last")
	}
}
