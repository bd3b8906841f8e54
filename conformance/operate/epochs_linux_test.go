package operate

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// placed returns a running fleet in which d has nothing but the only replica of a second shard.
func placed(t *testing.T) *fleet {
	f := newFleet(t)
	f.edit(small, "shards: [default, {name: pods, replicas: 1}]\nlanes: [{name: main, unified: true, routers: 4}]\n")
	f.edit("machines:\n", "placement: {default-1: a, default-2: b, default-3: c, pods-1: d}\nmachines:\n"+machine("d"))
	run(t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range []string{"a", "b", "c", "d"} {
		f.start(name, "--init")
	}
	f.waitReady()
	return f
}

// generationAfterRestore returns the one that the first change of a restored cluster must make: its lineage's epoch.
func (f *fleet) generationAfterRestore() int {
	leader, err := f.admin().Catalog().Leader(patient(f.t))
	if check(f.t, err); leader.State.Lineage.Epoch == 0 {
		f.t.Fatal("the restored catalog has no epoch")
	}
	return int(leader.State.Lineage.Epoch)
}

func TestAMachineThatIsRestoredAfterAnApplyFollowsTheOthers(t *testing.T) {
	t.Parallel()
	for _, others := range []string{"running", "stopped"} {
		t.Run(others, func(t *testing.T) {
			t.Parallel()
			early := []string{"a", "b", "c"}
			f, first, saved := restoredOn(t, early...)
			write(t, f.ConfigFile, read(t, first)+hiding)
			f.push(f.file())
			want := f.generationAfterRestore()
			if others == "stopped" {
				f.stopEach(early)
			}
			advanceClock(t, saved)
			f.start("d", "--config", first, "--restore", saved)
			client := f.Dial(nil, routerOn(f.file(), "d"))
			if others == "stopped" {
				f.startEach(early)
			} else {
				expectDenied(t, client, "/secret/a", true)
			}
			f.waitUntil("d to learn the file", func() bool { return f.fileOn("d").Generation == want })
			f.waitReady()
			f.change("apply")
			expectDenied(t, client, "/secret/a", true)
		})
	}
}

// restoredOn returns a placed fleet that is wiped and then restored on some machines, its first file, and the backup.
func restoredOn(t *testing.T, names ...string) (f *fleet, first, saved string) {
	f, first, saved = placed(t), filepath.Join(t.TempDir(), "first.yaml"), filepath.Join(t.TempDir(), "backup")
	write(t, first, read(t, f.ConfigFile))
	run(t, f.Cluster, "backup", saved, "--config", first)
	f.wipe("a", "b", "c", "d")
	for _, name := range names {
		f.start(name, "--restore", saved)
	}
	return f, first, saved
}

func TestAMachineThatIsRestoredAgainAfterAnApply(t *testing.T) {
	t.Parallel()
	others := []string{"a", "b", "c"}
	f, first, saved := restoredOn(t, "a", "b", "c", "d")
	f.waitReady()
	write(t, f.ConfigFile, read(t, first)+hiding)
	f.change("apply")
	for _, away := range [][]string{nil, others} {
		f.wipe("d")
		f.stopEach(away)
		f.start("d", "--config", first, "--restore", saved)
		if away != nil {
			f.expectNeverStarts(routerOn(f.file(), "d"))
		}
		f.startEach(away)
		expectDenied(t, f.Dial(nil, routerOn(f.file(), "d")), "/secret/a", true)
		f.waitReady()
		f.change("apply")
	}
}

func TestAMachineIsRestoredAfterASplit(t *testing.T) {
	t.Parallel()
	others := []string{"a", "b", "c"}
	f, saved := placed(t), filepath.Join(t.TempDir(), "backup")
	client := f.Dial(nil, routerOn(f.file(), "a"))
	put(t, client, "/registry/pods/n/a", "saved")
	put(t, client, "/jobs/a", "moved")
	put(t, client, "/registry/pods/o/a", "stays")
	f.change("backup", saved)
	splitAndWipe := func(prefix, name string) {
		f.change("split", prefix, name, "--replicas", "1", "--no-kubernetes")
		write(t, f.ConfigFile, read(t, filepath.Join(f.Dir, "a", "cluster.yaml")))
		if f.file().Shard(name).Replicas[0].Machine.Name == "d" {
			t.Fatal("d is to have no replica of ", name)
		}
		f.wipe("d")
	}
	splitAndWipe("/jobs/", "jobs")

	f.stopEach(others) // as for a restore of the whole cluster, which would lack the keys of jobs
	refused(t, f.Cluster, "the backup has no shard jobs", f.args("d", "--restore", saved)...)
	f.startEach(others)
	f.start("d", "--restore", saved)
	f.waitReady()
	f.change("apply")
	client = f.Dial(nil, routerOn(f.file(), "d"))
	expect(t, client, "/registry/pods/n/a", "saved")
	expect(t, client, "/jobs/a", "moved")

	put(t, client, "/registry/pods/n/a", "later")
	splitAndWipe("/registry/pods/n/", "some") // in the backup, d's shard has keys that are now another's
	f.start("d", "--restore", saved)
	if keys := harness.Shard(f.waitReady(), "pods").Replicas[0].Keys; keys != 1 {
		t.Errorf("the restored shard has %d keys, and only one is its own", keys)
	}
	client = f.Dial(nil, routerOn(f.file(), "d"))
	expect(t, client, "/registry/pods/o/a", "stays")
	expect(t, client, "/registry/pods/n/a", "later")
}

func TestAMachineIsRestoredAfterASplitTookAListedPrefix(t *testing.T) {
	t.Parallel()
	f, saved := newFleet(t), filepath.Join(t.TempDir(), "backup")
	f.edit(small, "shards: [default, {name: pods, replicas: 1}, {name: apps, replicas: 1, prefixes: [/a/, /b/]}]\nlanes: [{name: main, unified: true, routers: 4}]\n")
	f.edit("machines:\n", "placement: {default-1: a, default-2: b, default-3: c, apps-1: a, pods-1: d}\nmachines:\n"+machine("d"))
	run(t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range []string{"a", "b", "c", "d"} {
		f.start(name, "--init")
	}
	f.waitReady()
	client := f.Dial(nil, routerOn(f.file(), "a"))
	put(t, client, "/registry/pods/n/a", "saved")
	put(t, client, "/b/a", "moved")
	f.change("backup", saved)
	f.change("split", "/b/", "bees", "--replicas", "1", "--no-kubernetes")
	write(t, f.ConfigFile, read(t, filepath.Join(f.Dir, "a", "cluster.yaml")))
	if f.file().Shard("bees").Replicas[0].Machine.Name == "d" {
		t.Fatal("d is to have no replica of the new shard")
	}
	f.wipe("d")
	f.start("d", "--restore", saved)
	f.waitReady()
	f.change("apply")
	client = f.Dial(nil, routerOn(f.file(), "d"))
	expect(t, client, "/registry/pods/n/a", "saved")
	expect(t, client, "/b/a", "moved")
}

func TestALoneReplicaIsRestoredBesideOneOfAShardThatRuns(t *testing.T) {
	t.Parallel()
	f, saved := newFleet(t), filepath.Join(t.TempDir(), "backup")
	f.edit(small, "shards: [default, {name: pods, replicas: 1}]\nlanes: [{name: main, unified: true, routers: 3}]\n")
	f.edit("machines:\n", "placement: {default-1: a, default-2: b, default-3: c, pods-1: c}\nmachines:\n")
	run(t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range []string{"a", "b", "c"} {
		f.start(name, "--init")
	}
	f.waitReady()
	client := f.Dial(nil, routerOn(f.file(), "a"))
	put(t, client, "key", "saved")
	put(t, client, "/registry/pods/n/a", "saved")
	f.change("backup", saved)
	put(t, client, "key", "later")
	f.wipe("c")
	f.start("c", "--restore", saved)
	f.waitReady()
	f.change("check")
	client = f.Dial(nil, routerOn(f.file(), "c"))
	expect(t, client, "key", "later")
	expect(t, client, "/registry/pods/n/a", "saved")

	f.wipe("b") // which has nothing that only a backup can bring back
	refused(t, f.Cluster, "the shard default is already running", f.args("b", "--restore", saved)...)
}

func TestAMachineFromAnUnfinishedRestoreIsLeftBehindByTheNext(t *testing.T) {
	t.Parallel()
	for how, c := range map[string]struct{ restored, away []string }{
		"its fellows answer":               {restored: []string{"d", "a", "b"}},
		"its fellows are away":             {[]string{"d", "a", "b"}, []string{"a", "b"}},
		"the missing one came last":        {[]string{"a", "b", "d"}, []string{"a", "b"}},
		"only the missing one is restored": {restored: []string{"d"}},
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			f, first, saved := restoredOn(t, "a", "b", "c")
			write(t, f.ConfigFile, read(t, first)+hiding)
			f.push(f.file())
			want := f.generationAfterRestore()
			f.waitUntil("c to have the denial", func() bool { return f.fileOn("c").Generation == want })
			f.stop("c")
			f.wipe("a", "b")
			write(t, f.ConfigFile, read(t, first))
			advanceClock(t, saved)
			for _, name := range c.restored {
				f.start(name, "--restore", saved)
			}
			f.stopEach(c.away)
			f.start("c")
			time.Sleep(twoRoundsOfAsking)
			f.expectFirstGeneration("d")
			f.startEach(c.away)
			if len(c.restored) == 1 {
				f.stop("c")
				f.start("a", "--restore", saved)
				f.start("b", "--restore", saved)
				f.start("c")
			}
			f.waitUntil("c to follow the second restore", func() bool { return f.fileOn("c").Generation == 0 })
			f.waitReady()
			f.change("apply")
			expectDenied(t, f.Dial(nil, routerOn(f.file(), "c")), "/secret/a", false)
		})
	}
}

// advanceClock has the next restore begin in a much later epoch.
func advanceClock(t *testing.T, backup string) {
	manifest := filepath.Join(backup, "manifest.json")
	write(t, manifest, strings.ReplaceAll(read(t, manifest), `"epoch": 0`, `"epoch": 4000000000`))
}

func routerOn(c *topology.Cluster, machine string) (address string) {
	for _, r := range c.Routers {
		if r.Machine.Name == machine {
			address = r.Ports[0].Address
		}
	}
	return address
}

// The last release recovers shards, and a move that it is making stops when only the machine that the replica leaves has the file.
func TestAnUpgradeTakesNoRecoveryForARestore(t *testing.T) {
	t.Parallel()
	for how, recovered := range map[string][]string{"another shard": {"pods"}, "every shard": {"pods", "default"}} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			f, all := upgrade{newFleet(t), t.TempDir()}, []string{"a", "b", "c", "d"}
			this, old := f.Executable, harness.Release(t, harness.SecondRelease)
			start := func(names []string, more ...string) {
				for _, name := range names {
					f.Executable = filepath.Join(f.programs, name)
					f.start(name, more...)
				}
			}
			f.Executable = old
			f.edit(small, "shards: [default, pods]\nplacement: {default-1: a, default-2: b, default-3: c, pods-1: b, pods-2: c, pods-3: d}\n")
			f.edit("machines:\n", "machines:\n"+machine("d"))
			run(t, f.Cluster, "plan", f.ConfigFile)
			f.install(old, all...)
			start(all, "--init")
			f.waitReady()
			f.stopEach(all[1:3])
			for _, p := range f.file().Processes() {
				if p.Kind == topology.ReplicaKind && slices.Contains(recovered, p.Shard.Name) && slices.Contains(all[1:3], p.Machine.Name) {
					check(t, os.RemoveAll(filepath.Join(f.Dir, p.Machine.Name, "data", p.ID)))
				}
			}
			start(all[1:3])
			for _, shard := range recovered {
				f.waitUntil(shard+" to answer, and to have no leader", func() bool {
					return !slices.ContainsFunc(harness.Shard(f.statusOn("a"), shard).Replicas, func(r adminapi.ReplicaStatus) bool {
						return r.Role == adminapi.RoleDown || r.Role == "leader"
					})
				})
				f.change("recover", "--shard", shard, "--accept-data-loss")
			}
			client := f.Dial(nil, f.waitReady().Endpoints...)
			put(t, client, "key", "saved")
			moved, err := f.edited(topology.MoveReplica("default-1", "d")).WithGeneration(1).Encode()
			check(t, err)
			check(t, f.admin().Post(t.Context(), f.file().Machine("a").AdminAddress, "/cluster", map[string]string{"text": string(moved)}, nil))
			f.waitUntil("default to commit", func() bool { return harness.Shard(f.statusOn("b"), "default").Committing })

			f.install(this, all...)
			f.stopEach(all)
			start(all)
			f.Executable = this
			f.waitUntil("every shard to commit again", func() bool {
				return !slices.ContainsFunc(f.statusOn("b").Shards, func(s adminapi.ShardStatus) bool { return !s.Committing })
			})
			f.change("move-replica", "default-1", "d")
			expect(t, client, "key", "saved")
		})
	}
}

// d alone has the epoch of its shard's recovery, and it missed a change before the upgrade.
func TestAnUpgradedMachineWhoseShardWasRecoveredLearnsWhatItMissed(t *testing.T) {
	t.Parallel()
	f := placed(t)
	f.stop("d")
	check(t, os.RemoveAll(filepath.Join(f.Dir, "d", "data", "pods-1")))
	f.start("d")
	f.waitUntil("pods-1 to answer", func() bool { return harness.Shard(f.statusOn("d"), "pods").Replicas[0].Role != adminapi.RoleDown })
	f.change("recover", "--shard", "pods", "--accept-data-loss")
	f.stop("d")
	f.asAnEarlierRelease(filepath.Join(f.Dir, "d"))
	first := read(t, f.ConfigFile)
	f.edit("machines:\n", hiding+"machines:\n")
	f.push(f.file())
	f.startFrom(first, "d")
	f.waitUntil("d to learn the file", func() bool { return f.fileOn("d").Generation == 1 })
	f.waitReady()
	f.change("apply")
}
