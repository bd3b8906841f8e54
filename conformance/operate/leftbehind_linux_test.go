package operate

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host"
)

func TestMachinesLeftBehindByARestoreDoNotTakeItOver(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"replaced", "still named", "lone", "replaced, earlier", "still named, earlier", "lone, earlier", "lone and named, earlier"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			how, earlier := strings.CutSuffix(how, ", earlier") // release
			f := foundOneShard(t)
			saved, restored := filepath.Join(t.TempDir(), "backup"), read(t, f.ConfigFile)
			run(t, f.Cluster, "backup", saved, "--config", f.ConfigFile)
			f.edit("shards: [default]", "shards: [{name: default, budget: 600MiB}]")
			f.change("apply")
			abandoned := read(t, f.ConfigFile)
			f.stop("b")
			f.stop("c")
			f.wipe("a")

			write(t, f.ConfigFile, restored)
			stores := []string{"a", "d", "e"}
			if strings.HasPrefix(how, "lone") {
				stores = stores[:1]
				f.shrinkToA(how == "lone and named")
			} else {
				f.replace(`(?m)^.*: [bc]:\d+\n`, "")
				if how == "replaced" {
					f.edit(machine("b")+machine("c"), "")
				}
				f.replace(`(?m)^placement:\n`, "placement:\n"+placesOn(restored, how))
				f.edit("\nmachines:\n", "\nmachines:\n"+strings.ReplaceAll(machine("d")+machine("e"), "127.0.0.1", "127.0.0.2"))
			}
			run(t, f.Cluster, "plan", f.ConfigFile)
			for _, name := range stores {
				f.start(name, "--restore", saved)
			}
			client := f.Dial(nil, f.file().Endpoints(nil)...)
			put(t, client, "key", "restored")
			if earlier {
				f.forgetCatalog(stores)
			}

			f.startFrom(abandoned, "b")
			f.startFrom(abandoned, "c")
			for _, reboot := range []bool{false, true} {
				if reboot {
					f.stopEach(stores)
					check(t, host.Release(filepath.Join(f.Dir, "a")))
					f.start("a")
				}
				time.Sleep(twoRoundsOfAsking)
				f.expectFirstGeneration("a")
				if reboot { // a was without its peers until now
					f.startEach(stores[1:])
				}
				if reboot && len(stores) == 1 {
					f.vouchBeside(abandoned)
				}
				expect(t, client, "key", "restored")
			}
			if strings.Contains(how, "named") {
				old, err := topology.Parse([]byte(abandoned))
				check(t, err)
				f.waitUntil("the routers that were left behind to stop", func() bool { return !listening(routerOn(old, "b")) && !listening(routerOn(old, "c")) })
			}
		})
	}
}

// A release with no catalog does all but the final start of each machine.
func TestMachinesLeftBehindByTheLastReleasesRestoreDoNotTakeItOver(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	this := f.Executable
	f.Executable = harness.Release(t, harness.SecondRelease)
	f.foundOneShard()
	saved, first := filepath.Join(t.TempDir(), "backup"), read(t, f.ConfigFile)
	run(t, f.Cluster, "backup", saved, "--config", f.ConfigFile)
	f.edit("shards: [default]", "shards: [{name: default, budget: 600MiB}]")
	f.change("apply")
	abandoned := read(t, f.ConfigFile)
	f.stopEach([]string{"b", "c"})
	f.wipe("a")
	write(t, f.ConfigFile, first)
	f.shrinkToA(true)
	run(t, f.Cluster, "plan", f.ConfigFile)
	f.start("a", "--restore", saved)
	client := f.Dial(nil, f.waitReady().Endpoints...)
	put(t, client, "key", "restored")
	f.stop("a")

	f.Executable = this
	f.startFrom(abandoned, "b")
	f.startFrom(abandoned, "c")
	f.start("a")
	time.Sleep(twoRoundsOfAsking)
	f.expectFirstGeneration("a")
	f.waitReadyOn("a", 1)
	expect(t, client, "key", "restored")
}

func (f *fleet) expectFirstGeneration(name string) {
	f.t.Helper()
	if own := read(f.t, filepath.Join(f.Dir, name, "cluster.yaml")); f.fileOn(name).Generation != 0 {
		f.t.Fatal(name, "has taken the abandoned file:\n", own)
	}
}

// vouchBeside vouches for a, for which the machines that were left behind must stop. It then starts them again.
func (f *fleet) vouchBeside(abandoned string) {
	f.stopEach([]string{"b", "c"})
	f.vouch("a")
	f.startFrom(abandoned, "b")
	f.startFrom(abandoned, "c")
}

// shrinkToA leaves b and c no process, and takes them out of the file unless they stay named.
func (f *fleet) shrinkToA(named bool) {
	if named {
		f.replace(`(?m)^ *(default|main)-.*: [bc]:\d+\n`, "")
	} else {
		f.replace(`(?m)^.*: [bc]:\d+\n`, "")
		f.edit(machine("b")+machine("c"), "")
	}
	f.replace(`(?m)^ *main-a.*\n`, "")
	f.edit(fmt.Sprint("port: ", f.Port), fmt.Sprint("port: ", f.Port+100)) // clear of those that b and c have
	f.edit("shards: [default]", "shards: [{name: default, replicas: 1}]\nlanes: [{name: main, unified: true, routers: 1, machines: [a]}]")
}

func TestAMachineWithoutReplicasLearnsAcrossARestoreThatItMissed(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	f.add("d")
	f.change("apply")
	f.stop("d")
	old, saved, stores := read(t, f.ConfigFile), filepath.Join(t.TempDir(), "backup"), []string{"a", "b", "c"}
	run(t, f.Cluster, "backup", saved, "--config", f.ConfigFile)
	f.wipe(stores...)
	for _, name := range stores {
		f.start(name, "--restore", saved)
	}
	f.waitReady()
	f.edit("shards: [default]", "shards: [{name: default, budget: 600MiB}]")
	f.change("apply", "--force")
	f.startFrom(old, "d")
	f.waitUntil("d to take the later file", func() bool {
		return strings.Contains(read(t, filepath.Join(f.Dir, "d", "cluster.yaml")), fmt.Sprintln("generation:", f.file().Generation))
	})
}

// placesOn returns the places that a file gives b and c, for d and e. If those two are still named, so are their supervisors.
func placesOn(file, how string) (places string) {
	for line := range strings.Lines(file) {
		if strings.Contains(line, ": b:") || strings.Contains(line, ": c:") {
			places += strings.NewReplacer(": b:", ": d:", ": c:", ": e:", "host/b", "host/d", "host/c", "host/e").Replace(line)
			if how == "still named" && strings.Contains(line, "host/") {
				places += line
			}
		}
	}
	return places
}

// forgetCatalog restarts machines as if an earlier release had left their directories.
func (f *fleet) forgetCatalog(names []string) {
	f.stopEach(names)
	for _, name := range names {
		f.asAnEarlierRelease(filepath.Join(f.Dir, name))
	}
	f.startEach(names)
}

// asAnEarlierRelease leaves only what 29af93a kept in a directory.
func (f *fleet) asAnEarlierRelease(dir string) {
	var kept struct {
		Executable string   `json:"executable"`
		Machines   []string `json:"machines"`
	}
	saved := filepath.Join(dir, "host.json")
	check(f.t, json.Unmarshal([]byte(read(f.t, saved)), &kept))
	text, err := json.Marshal(kept)
	check(f.t, err)
	write(f.t, saved, string(text))
	check(f.t, os.Remove(filepath.Join(dir, "catalog.json")))
}

func (f *fleet) stopEach(names []string) {
	for _, name := range names {
		f.stop(name)
	}
}

func (f *fleet) startEach(names []string) {
	for _, name := range names {
		f.start(name)
	}
}
