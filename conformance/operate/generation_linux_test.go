package operate

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// fileOn returns the file that a machine runs.
func (f *fleet) fileOn(name string) *topology.Cluster {
	c, err := topology.Load(filepath.Join(f.Dir, name, "cluster.yaml"))
	check(f.t, err)
	return c
}

func (f *fleet) raiseBudget() {
	f.edit("shards: [default]", "shards: [{name: default, budget: 600MiB}]")
}

func TestApplyLeavesAllMachinesAtOneGeneration(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	f.raiseBudget()
	f.stop("c")
	f.start("c")
	f.waitReady()
	f.change("apply")
	for _, name := range []string{"a", "b", "c"} {
		if got, want := f.fileOn(name).Generation, f.file().Generation; got != want {
			t.Errorf("%s runs generation %d, and the file has %d", name, got, want)
		}
	}
}

func TestAMachineWithoutReplicasTakesADenialThatFollowsARestore(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"restored last", "left with a later generation"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			f, client := startFleet(t)
			first, saved, stores := read(t, f.ConfigFile), filepath.Join(t.TempDir(), "backup"), []string{"a", "b", "c"}
			run(t, f.Cluster, "backup", saved, "--config", f.ConfigFile)
			if how == "restored last" {
				f.wipe("edge")
			} else {
				for _, prefix := range []string{"/one/", "/two/"} {
					write(t, f.ConfigFile, strings.Replace(hiding, "/secret/", prefix, 1)+fmt.Sprintln("generation:", f.file().Generation)+first)
					f.change("apply")
				}
				f.stop("edge")
			}
			f.wipe(stores...)
			write(t, f.ConfigFile, first)
			for _, name := range stores {
				f.start(name, "--restore", saved)
			}
			write(t, f.ConfigFile, first+hiding)
			f.applyUnsure()
			write(t, f.ConfigFile, first)
			if how == "restored last" {
				f.start("edge", "--restore", saved)
			} else {
				f.start("edge")
			}
			f.waitUntil("the denial", func() bool { return isDenied(t, client, "/secret/a") })
		})
	}
}

func TestARestoreThatWasGivenUpLeavesNoMark(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	first, saved := read(t, f.ConfigFile), filepath.Join(t.TempDir(), "backup")
	run(t, f.Cluster, "backup", saved, "--config", f.ConfigFile)
	f.raiseBudget()
	f.change("apply")
	applied := read(t, f.ConfigFile)
	f.stopEach([]string{"b", "c"})
	f.wipe("a")
	write(t, f.ConfigFile, first)
	f.start("a", "--restore", saved)
	f.stop("a")
	check(t, os.RemoveAll(filepath.Join(f.Dir, "a", "data")))
	f.startEach([]string{"b", "c", "a"})
	f.waitUntil("a to learn the file", func() bool { return f.fileOn("a").Generation == 1 })
	write(t, f.ConfigFile, applied)
	f.change("apply")
}

func TestATrialRestoreOnASpareMachineStopsNoRebuild(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.edit("machines:\n", "machines:\n  - {name: spare, address: 127.0.0.1, runs: nothing}\n")
	f.foundOneShard()
	saved, trial, cluster := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "trial.yaml"), f.file()
	run(t, f.Cluster, "backup", saved, "--config", f.ConfigFile)
	_, port, _ := strings.Cut(cluster.Machine("spare").AdminAddress, ":")
	write(t, trial, fmt.Sprintf("id: %q\nport: %d\nshards: [{name: default, replicas: 1}]\nmachines:\n%splacement:\n  host/spare: spare:%s\n", cluster.ID, f.Port+100, machine("spare"), port))
	run(t, f.Cluster, "plan", trial)
	f.wipe("c")
	f.start("spare", "--config", trial, "--restore", saved)
	f.start("c")
	f.waitReady()
}

func TestAnUpgradedMachineLearnsWhatItMissedAfterTheLastReleasesRestore(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	this := f.Executable
	f.Executable = harness.Release(t, harness.LastRelease)
	f.foundOneShard()
	saved, all := filepath.Join(t.TempDir(), "backup"), []string{"a", "b", "c"}
	run(t, f.Cluster, "backup", saved, "--config", f.ConfigFile)
	f.wipe(all...)
	for _, name := range all {
		f.start(name, "--restore", saved)
	}
	f.waitReady()
	f.stop("c")
	first := read(t, f.ConfigFile)
	write(t, f.ConfigFile, first+hiding)
	f.change("apply")
	f.Executable = this
	f.startFrom(first, "c")
	for _, name := range all[:2] {
		f.stop(name)
		f.start(name)
	}
	f.waitUntil("c to learn the file", func() bool { return f.fileOn("c").Generation == 1 })
}

func TestMachinesThatWereStartedWithoutInitCanBeFoundedInTurn(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	run(t, f.Cluster, "plan", f.ConfigFile)
	f.start("a", "--init")
	f.waitUntil("a's replicas", func() bool {
		founders, _ := harness.Shard(f.statusOn("a"), "default").Founders()
		return founders > 0
	})
	for _, name := range []string{"b", "c"} {
		f.start(name) // it asks at its start
		f.stop(name)
		f.start(name, "--init")
	}
	f.waitReady()
}

func TestTwoDeadMachinesOfFiveAreReplacedAtNewAddresses(t *testing.T) {
	t.Parallel()
	f, all := newFleet(t), []string{"a", "b", "c", "d", "e"}
	f.edit(small, "shards: [{name: default, replicas: 5}]\n")
	f.edit("machines:\n", "machines:\n"+machine("d")+machine("e"))
	run(t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range all {
		f.start(name, "--init")
	}
	put(t, f.Dial(nil, f.waitReady().Endpoints...), "key", "saved")
	f.wipe("d", "e")
	f.replace(`(name: [de], address:) 127.0.0.1`, "$1 127.0.0.2")
	f.startEach(all[3:])
	f.waitUntil("the other three to commit", func() bool { return harness.Shard(f.statusOn("a"), "default").Committing })
	if strings.Contains(f.change("apply", "--force"), "left out") {
		t.Error("apply says that it left out a replica that it started")
	}
	expect(t, f.Dial(nil, f.waitReady().Endpoints...), "key", "saved")
}

func TestAReplacedMachineIsAddedAgainWithItsOldDirectory(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	f.add("d")
	f.stop("c")
	f.change("replace-machine", "c", "d")
	f.add("c")
	if out := f.change("apply"); strings.Contains(out, "does not answer") {
		t.Fatal("apply did not reach it")
	}
	f.expectEmpty("c")
}

func TestAWipedMachineWhoseFileNamesNoLivingPeer(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	first := read(t, f.ConfigFile)
	f.add("d", "e")
	f.change("replace-machine", "b", "d")
	f.change("replace-machine", "c", "e")
	f.stopEach([]string{"b", "c"})
	f.wipe("a")
	f.startFrom(first, "a")
	f.change("apply")
	f.waitUntil("a's replica to be rebuilt", func() bool {
		return !slices.ContainsFunc(harness.Shard(f.statusOn("d"), "default").Replicas, func(r adminapi.ReplicaStatus) bool { return !r.Voting() })
	})
	f.waitReady()
}

// The wiped machine sees just what it sees in TestAWipedMachineWhoseFileNamesNoLivingPeer, and here it must serve no client and no restored router.
func TestAWipedMachineDoesNotServeForThoseThatARestoreLeftBehind(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"in an apply", "still named"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			f := foundOneShard(t)
			first, file, saved := filepath.Join(t.TempDir(), "first.yaml"), f.file(), filepath.Join(t.TempDir(), "backup")
			write(t, first, read(t, f.ConfigFile))
			run(t, f.Cluster, "backup", saved, "--config", first)
			f.add("d", "e")
			f.change("replace-machine", "b", "d")
			restored, behind := []string{"a", "b"}, []string{"c", "d"}
			if how == "in an apply" {
				restored, behind = []string{"a", "b", "c"}, []string{"d", "e"}
				f.change("replace-machine", "c", "e")
				f.stop("a")
				f.edit("shards: [default]", "shards: [{name: default, history: 7m}]")
				command := f.Spawn(f.Executable, "apply", "--config", f.ConfigFile)
				f.waitUntil("the apply to wait for a", func() bool { op := f.catalog().Operation; return op != nil && op.Blocked })
				command.Signal(syscall.SIGKILL)
			}
			f.stopEach(behind)
			f.wipe(restored...)
			for _, name := range restored {
				f.start(name, "--config", first, "--restore", saved)
			}
			f.waitUntil("the restored catalog to start a router", func() bool { return listening(routerOn(file, "b")) })
			f.stopEach(restored[1:])
			f.wipe("a")

			f.startEach(behind)
			f.start("a", "--config", first)
			f.waitUntil("a's replica to join those that were left behind", func() bool {
				return slices.ContainsFunc(harness.Shard(f.statusOn("d"), "default").Replicas, func(r adminapi.ReplicaStatus) bool { return r.Machine == "a" && r.Voting() })
			})
			f.Spawn(f.Executable, "router", "--dir", filepath.Join(f.Dir, "b"), "--id", "main-b")
			f.waitUntil("the restored router to be refused", func() bool {
				return strings.Contains(read(t, filepath.Join(f.Dir, "b", "logs", "main-b.log")), "a restore has left")
			})
			ctx, cancel := context.WithTimeout(t.Context(), twoRoundsOfAsking)
			defer cancel()
			served := make(chan error, 1)
			go func() {
				_, err := f.Dial(nil, routerOn(file, "b")).Get(ctx, "key", clientv3.WithSerializable())
				served <- err
			}()
			if f.expectNeverStarts(routerOn(file, "a")); <-served == nil {
				t.Error("the restored router serves keys that were left behind")
			}
		})
	}
}
