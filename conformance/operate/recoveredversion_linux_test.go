package operate

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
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
	u.waitReady()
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

// loseGroupOn stops two machines, and starts them again without their replicas of one Raft group.
func (u upgrade) loseGroupOn(group string, machines ...string) {
	u.stopEach(machines)
	for _, r := range u.file().Shard(group).Replicas {
		if slices.Contains(machines, r.Machine.Name) {
			check(u.t, os.RemoveAll(filepath.Join(u.Dir, r.Machine.Name, "data", r.ID)))
		}
	}
	u.startInstalled(machines...)
	u.awaitReplicasOn(machines...)
}

func TestARecoveryDuringAnUpgradeRefusesAnOlderBuildAndThenRaisesEveryGroup(t *testing.T) {
	t.Parallel()
	u := startUpgradeOf(t, harness.Release(t, harness.RollingRelease), "shards: [{name: default, stripes: 2}]\nlanes: [{name: main, unified: true, routers: 1}]\n")
	put(t, u.Dial(nil, u.waitReady().Endpoints...), "key", "saved")
	u.change("check") // so that every replica has it
	u.install(u.Executable, "a", "b")
	u.loseGroupOn("default-s0", "a", "b")
	refused(t, u.Cluster, "the supervisor on c runs", "recover", "--shard", "default", "--accept-data-loss", "--config", u.ConfigFile)

	u.install(u.Executable, "c")
	u.stop("c")
	u.startInstalled("c")
	u.awaitReplicasOn("c")
	u.change("recover", "--shard", "default", "--accept-data-loss")
	expect(t, u.Dial(nil, u.waitReady().Endpoints...), "key", "saved")
	u.expectVersion(version.Newest)
}

func TestARecoveredStripeWaitsForItsOrderingGroupToHaveTheNewestVersion(t *testing.T) {
	t.Parallel()
	u := startUpgradeOf(t, harness.Release(t, harness.RollingRelease), "shards: [{name: default, stripes: 2}]\nlanes: [{name: main, unified: true, routers: 1}]\n")
	u.install(u.Executable, upgraded...)
	u.stopAllAndStart()
	u.loseGroupOn("default-s0", "a", "b")
	signalOrder := func(sig syscall.Signal) {
		for _, name := range upgraded {
			for _, r := range harness.Shard(u.statusOn(name), "default").Order {
				if r.PID != 0 {
					check(t, syscall.Kill(r.PID, sig))
				}
			}
		}
	}
	survivor := u.file().Shard("default-s0").Replicas[slices.IndexFunc(u.file().Shard("default-s0").Replicas, func(r *topology.Replica) bool { return r.Machine.Name == "c" })]
	signalOrder(syscall.SIGSTOP)
	u.change("recover", "--shard", "default-s0", "--from", survivor.ID, "--accept-data-loss")
	signalOrder(syscall.SIGCONT)
	u.waitUntil("the ordering group to commit", func() bool { return u.admin().DescribeShard(t.Context(), u.file().Shard("default")).Committing })
	time.Sleep(2 * time.Second) // in which the stripe would rejoin
	if !u.ownStatus(survivor).AwaitsOrder {
		t.Error("the stripe has rejoined under the older version's rules")
	}
	u.change("recover", "--shard", "default", "--accept-data-loss")
	u.waitReady()
	u.expectVersion(version.Newest)
}

func TestARestoreRefusesWhileAnOlderBuildAnswers(t *testing.T) {
	t.Parallel()
	u := startUpgradeOf(t, harness.Release(t, harness.RollingRelease), "shards: [default]\n")
	put(t, u.Dial(nil, u.waitReady().Endpoints...), "key", "saved")
	backup := filepath.Join(t.TempDir(), "backup")
	u.change("backup", backup)
	u.wipe(upgraded...)
	this := u.Executable
	u.Executable = harness.Release(t, harness.RollingRelease)
	u.start("c", "--restore", backup)
	u.Executable = this
	refused(t, u.Cluster, "nothing was restored, since c runs", u.args("a", "--restore", backup)...)

	u.wipe("c")
	for _, name := range upgraded {
		u.start(name, "--restore", backup)
	}
	expect(t, u.Dial(nil, u.waitReady().Endpoints...), "key", "saved")
	u.expectVersion(version.Newest)
}
