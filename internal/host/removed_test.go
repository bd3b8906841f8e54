package host

import (
	"os"
	"slices"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

func TestAMachinesFileNamesThoseThatItHasHeardToHaveLeft(t *testing.T) {
	l := &Local{site: site{dir: dir(t.TempDir()), cluster: topology.Default(topology.DefaultPort), Rules: &rulebook{}}}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	expect := func(want ...string) {
		t.Helper()
		own, err := topology.Load(l.dir.clusterFile())
		must(err)
		if got := restoredRemovals(own, MachineOptions{}).Names(); !slices.Equal(got, want) || !own.SameLayout(l.cluster) {
			text, _ := os.ReadFile(own.Path)
			t.Fatalf("a restore would shut out %q, want %q, by the file\n%s", got, want, text)
		}
	}
	must(l.dir.create())
	must(l.save())
	expect()
	must(l.addHeritage(adminapi.Heritage{Removals: l.Heritage.Removals.Adding([]string{"x", "y", l.cluster.Machines[0].Name})}))
	expect("x", "y")
	must(l.save())
	expect("x", "y")
	must(l.addHeritage(adminapi.Heritage{Removals: l.Heritage.Removals.Keeping("x")}))
	expect("y")
	must(l.addHeritage(adminapi.Heritage{Removals: l.Heritage.Removals.Keeping("y")}))
	expect()
}
