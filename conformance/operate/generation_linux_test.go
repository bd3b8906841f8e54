package operate

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/testkit/knownbug"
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

// The first command fails once it has a number. For all that the second can tell, c has that file.
func TestTheGenerationOfAnInterruptedCommandIsNotUsedAgain(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	first := read(t, f.ConfigFile)
	f.raiseBudget()
	saved := filepath.Join(t.TempDir(), strings.Repeat("n", 255)) // so the name of its next version is too long
	write(t, saved, read(t, f.ConfigFile))
	refused(t, f.Cluster, "too long", "apply", "--config", saved)
	f.stop("c")
	write(t, f.ConfigFile, first+"watch_progress_interval: 3s\n")
	f.change("apply")
	if got := f.fileOn("a").Generation; got != 2 {
		t.Fatal("the second file has generation", got)
	}
}

// An earlier release could leave this: c has a generation 1 that the others never had, and they get another.
func TestAMachineWithAnotherFileOfTheSameGenerationIsOutvoted(t *testing.T) {
	t.Parallel()
	for _, change := range []string{"denial", "move"} {
		t.Run(change, func(t *testing.T) {
			t.Parallel()
			f := foundOneShard(t)
			f.add("d")
			f.change("apply")
			router, client, others := f.firstRouter()
			odd, common := router.Machine.Name, read(t, f.ConfigFile)
			moved := ""
			for _, r := range f.file().Default().Replicas {
				if r.Machine.Name == odd {
					moved = r.ID
				}
			}
			if moved == "" {
				t.Fatal(odd, "has no replica")
			}
			f.stop(odd)
			if change == "denial" {
				write(t, f.ConfigFile, common+hiding)
				f.applyUnsure()
			} else {
				f.change("move-replica", moved, "d")
			}
			generation := f.fileOn(others[0]).Generation
			text, err := f.fileOn(odd).WithGeneration(generation).Encode()
			check(t, err)
			write(t, filepath.Join(f.Dir, odd, "cluster.yaml"), string(text))
			f.startFrom(common, odd)
			if change == "denial" {
				f.waitUntil("the denial", func() bool { return isDenied(t, client, "/secret/a") })
			} else {
				f.waitUntil(odd+" to give its replica up", func() bool { return f.fileOn(odd).Replica(moved).Machine.Name == "d" })
			}
		})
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
				f.push(f.file().WithGeneration(4), "edge")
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

func TestAnUpgradedMachineLearnsFromTheLastReleasesSupervisorsAfterARestore(t *testing.T) {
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
	f.waitUntil("a start at which c hears its peers", func() bool {
		heard := f.fileOn("c").Machine("d") != nil
		if !heard {
			f.stop("c")
			f.start("c")
		}
		return heard
	})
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
	time.Sleep(twoRoundsOfAsking)
	var err error
	for _, r := range harness.Shard(f.statusOn("d"), "default").Replicas {
		if r.Machine == "a" && r.Role == adminapi.RoleDown {
			err = errors.New(r.Problem)
		}
	}
	knownbug.Shows(t, "a machine with a new disk waits for `apply` if its file names no living machine", err)
	f.change("apply")
	f.waitReady()
}

// The wiped machine sees just what it sees in TestAWipedMachineWhoseFileNamesNoLivingPeer, and here it must wait.
func TestAWipedMachineDoesNotJoinThoseThatARestoreLeftBehind(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	first, replicas, saved := filepath.Join(t.TempDir(), "first.yaml"), f.file().Default().Replicas, filepath.Join(t.TempDir(), "backup")
	write(t, first, read(t, f.ConfigFile))
	run(t, f.Cluster, "backup", saved, "--config", first)
	f.add("d", "e")
	f.change("replace-machine", "b", "d")
	f.change("replace-machine", "c", "e")
	f.stopEach([]string{"d", "e"})
	f.wipe("a", "b", "c")
	for _, name := range []string{"a", "b", "c"} {
		f.start(name, "--config", first, "--restore", saved)
	}
	f.waitReadyOn("a", 1)
	f.stopEach([]string{"b", "c"})
	f.wipe("a")
	f.startEach([]string{"d", "e"})
	f.start("a", "--config", first)
	f.expectNeverStarts(replicas[slices.IndexFunc(replicas, func(r *topology.Replica) bool { return r.Machine.Name == "a" })].Address)
}
