package operate

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/testkit/knownbug"
	"example.com/keyspace.git/internal/wire/version"
)

func TestARecoveryFromAReplicaThatMissedFinalizeKeepsTheClusterVersion(t *testing.T) {
	t.Parallel()
	next := harness.Next(t)
	u := startUpgradeOf(t, harness.Binary(t, false), "shards: [pods, {name: default, stripes: 2}]\nlanes: [{name: main, unified: true, routers: 1}]\n")
	u.recoverFromBeforeFinalize(next)
}

// finalizeWithoutC upgrades, and leaves c off from before `finalize`.
func (u upgrade) finalizeWithoutC(next string) {
	u.install(next, upgraded...)
	u.change("restart")
	u.change("check")
	u.stop("c")
	u.change("finalize")
}

// recoverFromBeforeFinalize upgrades while c is off for `finalize`, and recovers the default shard from c.
func (u upgrade) recoverFromBeforeFinalize(next string) {
	u.finalizeWithoutC(next)
	u.stopEach([]string{"a", "b"})
	lost, _ := filepath.Glob(filepath.Join(u.Dir, "[ab]", "data", "default-*")) // the pattern is sound
	for _, folder := range lost {
		check(u.t, os.RemoveAll(folder))
	}
	u.startInstalled(upgraded...)
	u.awaitReplicasOn(upgraded...)
	u.Executable = next
	u.change("recover", "--shard", "default", "--accept-data-loss")
	u.waitReady()
	u.expectVersion(harness.NextVersion)
}

func TestARecoveryKeepsTheClusterVersionThoughEverySurvivorMissedFinalize(t *testing.T) {
	t.Parallel()
	next := harness.Next(t)
	u := startUpgradeOf(t, harness.Binary(t, false), "shards: [default]\nlanes: [{name: main, unified: true, routers: 1}]\n")
	u.recoverFromBeforeFinalize(next)
}

func TestARecoveryKeepsTheClusterVersionThoughTheCatalogMissedFinalizeToo(t *testing.T) {
	t.Parallel()
	next := harness.Next(t)
	u := startUpgradeOf(t, harness.Binary(t, false), "shards: [default]\nlanes: [{name: main, unified: true, routers: 1}]\n")
	u.finalizeWithoutC(next)
	u.wipe("a", "b")
	u.startInstalled("c", "a", "b")
	u.awaitReplicasOn("c", "a", "b")
	u.Executable = next
	u.recoverOnC("--catalog")
	u.recoverOnC("--shard", "default")
	var undone error
	switch got := u.waitReady().ClusterVersion; got {
	case harness.NextVersion:
	case version.Newest:
		undone = fmt.Errorf("the cluster version is %d again", got)
	default:
		t.Fatalf("the cluster version is %d", got)
	}
	knownbug.Shows(t, "a recovery undoes finalize if the catalog and every survivor have missed it", undone)
	u.change("finalize")
	u.expectVersion(harness.NextVersion)
}

func TestAShardThatBeginsEmptyHasTheClusterVersionAtOnce(t *testing.T) {
	t.Parallel()
	f, _ := foundThree(t, "{name: default, replicas: 1}")
	on := harness.Find(f.waitReady(), "default-1").Machine
	f.stop(on)
	check(t, os.RemoveAll(filepath.Join(f.Dir, on, "data", "default-1")))
	f.start(on)
	f.awaitReplicasOn(on)
	holdCommand(t, f.Cluster, "with no keys", "recover", "--shard", "default", "--accept-data-loss", "--dir", filepath.Join(f.Dir, on)).kill()
	if got := f.waitReady().ClusterVersion; got != version.Newest {
		t.Errorf("the cluster version is %d", got)
	}
}
