package operate

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/keyspace.git/conformance/harness"
)

func TestARecoveryFromAReplicaThatMissedFinalizeKeepsTheClusterVersion(t *testing.T) {
	t.Parallel()
	next := harness.Next(t)
	u := startUpgradeOf(t, harness.Binary(t, false), "shards: [pods, {name: default, stripes: 2}]\nlanes: [{name: main, unified: true, routers: 1}]\n")
	u.install(next, upgraded...)
	u.change("restart")
	u.change("check")
	u.stop("c")
	u.change("finalize")
	u.stopEach([]string{"a", "b"})
	lost, _ := filepath.Glob(filepath.Join(u.Dir, "[ab]", "data", "default-*")) // the pattern is sound
	for _, folder := range lost {
		check(t, os.RemoveAll(folder))
	}
	u.startInstalled(upgraded...)
	u.awaitReplicasOn(upgraded...)
	u.Executable = next
	u.change("recover", "--shard", "default", "--accept-data-loss")
	u.waitReady()
	u.expectVersion(harness.NextVersion)
}
