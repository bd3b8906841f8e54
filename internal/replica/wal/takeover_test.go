package wal

import (
	"os"
	"path/filepath"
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

func TestOnlyTheLogLastProvenReplacesTheTestimonyOfItsNewPath(t *testing.T) {
	if !disk.HasVolatile {
		t.Skip("no witness outlives its process here")
	}
	for _, c := range []struct {
		name         string
		proven, lost bool
	}{{"restored", true, false}, {"old copy", true, true}, {"restored", false, true}} {
		root := t.TempDir()
		id, service, restored := Identity{Cluster: filepath.Base(filepath.Dir(root)) + filepath.Base(root), Shard: "s", Replica: 1}, root+"/service", root+"/restored"
		run := func(dir string, writes int, prove bool) Standing {
			must(t, TakeOver(id, "here", dir))
			witness, err := MachineWitness(id, dir)
			must(t, err)
			t.Cleanup(func() { must(t, RemoveMachineWitness(id, dir)) })
			l, err := Open(Options{FS: disk.OS(), Dir: dir, Identity: id, Witness: witness})
			must(t, err)
			found := l.Standing()
			if prove {
				must(t, l.MarkProven())
			}
			for range writes {
				appendEntries(t, l, 2, 10)
			}
			must(t, l.Close())
			return found
		}
		for _, dir := range []string{service, restored} {
			must(t, Found(disk.OS(), dir, id, []uint64{1}, stateAt(1)))
		}
		run(service, 10, true)
		run(restored, 2, c.proven)
		must(t, os.CopyFS(root+"/old copy", os.DirFS(restored)))
		run(restored, 1, false)
		must(t, os.RemoveAll(service))
		must(t, os.Rename(filepath.Join(root, c.name), service))
		if s := run(service, 0, false); s.Lost != c.lost || s.Proven {
			t.Errorf("%+v has the standing %+v", c, s)
		}
	}
}
