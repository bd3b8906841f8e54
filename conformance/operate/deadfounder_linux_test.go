package operate

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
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
	halting, all := harness.Halting(t), []string{"a", "b", "c", "edge"}
	f, expectKey := foundWithSpares(t, 3, all[:3:3]...)
	client, onEdge := f.Dial(nil, f.waitReady().Endpoints...), filepath.Join(f.Dir, "edge")
	lease, err := client.Grant(patient(t), 3600)
	check(t, err)
	_, err = client.Put(patient(t), sales+"early", "v", clientv3.WithLease(lease.ID))
	check(t, err)
	command := f.Spawn("env", harness.HaltVariable+"="+harness.FencedToLast, halting, "split", sales, "sales", "--dir", onEdge)
	f.waitUntil("the split to halt", func() bool { return f.Printed(harness.Halted) > 0 })
	refused(t, f.Cluster, "split", "backup", filepath.Join(t.TempDir(), "backup"), "--dir", onEdge)
	command.Signal(syscall.SIGKILL)
	f.waitUntil("the cluster to lift the fence", func() bool { _, err := client.Put(patient(t), sales+"late", "v"); return err == nil })
	if table := run(t, f.Cluster, "status", "--dir", onEdge); strings.Contains(table, "An upgrade is under way") {
		t.Error("the new shard passes for one that awaits `finalize`:\n", table)
	}

	saved, archive := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "archive")
	run(t, f.Cluster, "backup", saved, "--dir", onEdge)
	follower := f.Spawn(f.Executable, "backup", "--follow", archive, "--dir", onEdge)
	f.waitUntil("the archive to be whole", func() bool { _, err := f.Run("verify", archive); return err == nil })
	follower.Signal(syscall.SIGKILL)
	f.wipe(all...)
	for _, name := range all {
		f.start(name, "--restore", saved)
	}
	f.waitReadyOn("edge", 1)
	expect(t, client, sales+"early", "v")
	run(t, f.Cluster, "split", sales, "sales", "--dir", onEdge)
	expect(t, client, sales+"late", "v")
	_, err = client.Revoke(patient(t), lease.ID)
	if check(t, err); len(list(t, client, sales).Kvs) != 1 {
		t.Error("a key has outlasted its lease")
	}
	expectKey()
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
