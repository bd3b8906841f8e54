package operate

import (
	"encoding/json"
	"errors"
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

func TestAMachineThatIsRestoredAfterAnApplyFollowsTheOthers(t *testing.T) {
	t.Parallel()
	for _, others := range []string{"running", "stopped"} {
		t.Run(others, func(t *testing.T) {
			t.Parallel()
			early := []string{"a", "b", "c"}
			f, first, saved := restoredOn(t, early...)
			write(t, f.ConfigFile, read(t, first)+hiding)
			f.push(f.file(), early...) // as far as `apply` gets while it waits for d's shard
			if others == "stopped" {
				f.stopEach(early)
			}
			manifest := filepath.Join(saved, "manifest.json") // edited in place of the clock
			write(t, manifest, strings.ReplaceAll(read(t, manifest), `"epoch": 0`, `"epoch": 4000000000`))
			f.start("d", "--config", first, "--restore", saved)
			client := f.Dial(nil, routerOn(f.file(), "d"))
			if others == "stopped" {
				f.startEach(early)
			} else {
				expectDenied(t, client, "/secret/a", true)
			}
			f.waitUntil("d to learn the file", func() bool { return f.fileOn("d").Generation == 1 })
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

// waitAwaiting waits until a restored machine has heard all the others but some.
func (f *fleet) waitAwaiting(name string, others ...string) {
	f.t.Helper()
	f.waitUntil(name+" to hear the restored machines", func() bool {
		var saved struct{ Restoring struct{ Awaited []string } }
		check(f.t, json.Unmarshal([]byte(read(f.t, filepath.Join(f.Dir, name, "host.json"))), &saved))
		return slices.Equal(saved.Restoring.Awaited, others)
	})
}

func TestAMachineThatIsRestoredAgainAfterAnApply(t *testing.T) {
	t.Parallel()
	others := []string{"a", "b", "c"}
	f, first, saved := restoredOn(t, "a", "b", "c", "d")
	f.waitReady()
	for _, name := range others {
		f.waitAwaiting(name)
	}
	write(t, f.ConfigFile, read(t, first)+hiding)
	f.change("apply")
	f.wipe("d")
	refused(t, f.Cluster, "restore this machine with its current file", f.args("d", "--config", first, "--restore", saved)...)
	f.start("d", "--restore", saved)
	f.waitReady()
	f.change("apply")
	expectDenied(t, f.Dial(nil, routerOn(f.file(), "d")), "/secret/a", true)

	f.wipe("d")
	f.stopEach(others)
	f.start("d", "--config", first, "--restore", saved)
	f.startEach(others)
	f.waitReady()
	var broken error
	if !isDenied(t, f.Dial(nil, routerOn(f.file(), "d")), "/secret/a") {
		broken = errors.New("d grants what the cluster denies")
		refused(t, f.Cluster, "move their directories aside, and restore them with that file", "apply", "--config", f.ConfigFile)
	}
	knownbug.MayShow(t, "a machine that is restored again while the others are away keeps the first file", broken)

	f.wipe("d")
	f.start("d", "--restore", saved)
	f.waitReady()
	f.change("apply")
	expectDenied(t, f.Dial(nil, routerOn(f.file(), "d")), "/secret/a", true)
}

func TestAMachineIsRestoredAfterASplit(t *testing.T) {
	t.Parallel()
	others := []string{"a", "b", "c"}
	f, saved := placed(t), filepath.Join(t.TempDir(), "backup")
	client := f.Dial(nil, routerOn(f.file(), "a"))
	put(t, client, "/registry/pods/n/a", "saved")
	put(t, client, "/jobs/a", "moved")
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

	splitAndWipe("/registry/pods/n/", "some") // in the backup, d's shard has keys that are now another's
	out, err := f.Run(f.args("d", "--restore", saved)...)
	if !strings.Contains(out, "the backup has no shard some") {
		t.Fatal(out)
	}
	knownbug.Shows(t, "a shard that was split since the backup cannot be restored alone", err)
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
	put(t, f.Dial(nil, routerOn(f.file(), "a")), "key", "saved")
	f.change("backup", saved)
	f.wipe("c")
	out, err := f.Run(f.args("c", "--restore", saved)...)
	if !strings.Contains(out, "the shard default is already running") {
		t.Fatal(out)
	}
	knownbug.Shows(t, "a shard of one replica cannot be restored on a machine that also has one of a running shard", err)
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
			f.waitAwaiting("c", "d")
			write(t, f.ConfigFile, read(t, first)+hiding)
			f.push(f.file(), "a", "b", "c")
			f.stop("c")
			f.wipe("a", "b")
			for _, name := range c.restored {
				f.start(name, "--config", first, "--restore", saved)
			}
			if c.away != nil {
				f.waitAwaiting("d", "c")
			}
			f.stopEach(c.away)
			f.start("c", "--config", first)
			f.waitAwaiting("c")
			if len(c.restored) == 1 { // which is all that a late restore would show too
				var broken error
				for began := time.Now(); broken == nil && time.Since(began) < twoRoundsOfAsking; time.Sleep(20 * time.Millisecond) {
					if strings.Contains(read(t, filepath.Join(f.Dir, "d", "cluster.yaml")), "/secret/") {
						broken = errors.New("d has a denial of the first restore")
					}
				}
				knownbug.MayShow(t, "a machine from an unfinished restore passes for current in the next", broken)
				return
			}
			for _, name := range c.away {
				f.start(name, "--config", first)
			}
			refused(t, f.Cluster, "the file of c, generation 1, is from before a restore", "apply", "--dry-run", "--config", first)
		})
	}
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
			f.push(f.edited(topology.MoveReplica("default-1", "d")), "a")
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
	f.push(f.file(), "a", "b", "c")
	f.startFrom(first, "d")
	f.waitUntil("d to learn the file", func() bool { return f.fileOn("d").Generation == 1 })
	f.waitReady()
	f.change("apply")
}
