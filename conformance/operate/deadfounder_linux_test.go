package operate

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/testkit/knownbug"
)

func TestASplitEndsThoughAMachineDiedAsItBegan(t *testing.T) {
	t.Parallel()
	f, _ := foundWithSpares(t, 3, "a", "b", "c")
	client, onEdge := f.Dial(nil, f.waitReady().Endpoints...), filepath.Join(f.Dir, "edge")
	put(t, client, sales+"early", "v")
	begun, err := f.file().BeginSplit(topology.NewShard{Name: "sales", Prefix: sales})
	check(t, err)
	f.stop("c")
	f.push(begun)
	run(t, f.Cluster, "split", sales, "sales", "--dir", onEdge)
	put(t, client, sales+"late", "v")
	run(t, f.Cluster, "backup", filepath.Join(t.TempDir(), "backup"), "--dir", onEdge)

	f.start("c")
	f.waitReadyOn("edge", 2)
	f.stop("a")
	expect(t, client, sales+"early", "v")
	expect(t, client, sales+"late", "v")
}

func TestAClusterIsBackedUpThoughASplitWasInterrupted(t *testing.T) {
	t.Parallel()
	f, _ := foundWithSpares(t, 3, "a", "b", "c")
	begun, err := f.file().BeginSplit(topology.NewShard{Name: "sales", Prefix: sales})
	check(t, err)
	f.push(begun)
	out, err := f.Run("backup", filepath.Join(t.TempDir(), "backup"), "--dir", filepath.Join(f.Dir, "edge"))
	if err != nil && !strings.Contains(out+err.Error(), "is being split off") {
		t.Fatal(err, out)
	}
	knownbug.Shows(t, "An interrupted split blocks backups", err)
}

func TestHealingPassesOverAMachineWhoseDataDiskHasGone(t *testing.T) {
	t.Parallel()
	f := foundHealing(t, "[default]", false)
	check(t, os.Remove(filepath.Join(f.Dir, "d", "data")))
	f.stop("a")
	f.waitToBeTold("default-1 cannot leave a")
	check(t, os.Mkdir(filepath.Join(f.Dir, "d", "data"), 0o700))
	f.waitHealed(func(s adminapi.Status) bool { return runsOn(s, "a") == nil })
}
