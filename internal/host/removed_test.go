package host

import (
	"os"
	"slices"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
)

func TestAMachinesFileNamesThoseThatItHasHeardToHaveLeft(t *testing.T) {
	l := &Local{site: site{dir: dir(t.TempDir()), cluster: topology.Default(topology.DefaultPort)}}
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
		if got := restoredRemovals(own, MachineOptions{}); !slices.Equal(got, want) || !own.SameLayout(l.cluster) {
			text, _ := os.ReadFile(own.Path)
			t.Fatalf("a restore would shut out %q, want %q, by the file\n%s", got, want, text)
		}
	}
	must(l.dir.create())
	must(l.save())
	expect()
	for _, l.Removed = range [][]string{{"x", "y"}, {"y"}, nil} {
		must(l.save())
		expect(l.Removed...)
	}
}
