package wal

import (
	"testing"

	"example.com/keyspace.git/internal/replica/disk"
)

func TestAWitnessStopsVouchingOnceItsReplicaHasRunFromAnotherDirectory(t *testing.T) {
	if !disk.HasVolatile {
		t.Skip("no witness outlives its process here")
	}
	first, second := t.TempDir(), t.TempDir()
	id, proven := Identity{Cluster: first, Shard: "s", Replica: 1}, Testimony{Write: 7, Run: 9, Proven: true}
	run := func(address, dir string) Testimony {
		must(t, TakeOver(id, address, dir))
		w, err := MachineWitness(id, dir)
		must(t, err)
		t.Cleanup(func() { must(t, RemoveMachineWitness(id, dir)) })
		seen, err := w.Load()
		must(t, err)
		must(t, w.Store(proven))
		return seen
	}
	run("here", first)
	run("elsewhere", t.TempDir())
	if seen := run("here", first); seen != proven {
		t.Errorf("after a restart: %+v", seen)
	}
	for _, released := range []bool{false, true} {
		if run("here", second); released {
			must(t, RemoveMachineWitness(id, second))
		}
		if seen := run("here", first); seen != (Testimony{Write: 7, Run: 9}) {
			t.Errorf("after a run from another directory: %+v", seen)
		}
	}
}
