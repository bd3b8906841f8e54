package operate

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/keyspace.git/internal/host"
)

func TestMachinesLeftBehindByARestoreDoNotTakeItOver(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"replaced", "still named", "lone", "replaced, nameless", "still named, nameless", "lone, nameless"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			how, nameless := strings.CutSuffix(how, ", nameless")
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
			f.replace(`(?m)^.*: [bc]:\d+\n`, "")
			switch how {
			case "lone":
				stores = stores[:1]
				f.replace(`(?m)^ *main-a.*\n`, "")
				f.edit(fmt.Sprint("port: ", f.Port), fmt.Sprint("port: ", f.Port+100)) // clear of those that b and c have
				f.edit(machine("b")+machine("c"), "")
				f.edit("shards: [default]", "shards: [{name: default, replicas: 1}]\nlanes: [{name: main, unified: true, routers: 1}]")
			case "replaced":
				f.edit(machine("b")+machine("c"), "")
				fallthrough
			default:
				f.replace(`(?m)^placement:\n`, "placement:\n"+placesOn(restored, how))
				f.edit("\nmachines:\n", "\nmachines:\n"+strings.ReplaceAll(machine("d")+machine("e"), "127.0.0.1", "127.0.0.2"))
			}
			run(t, f.Cluster, "plan", f.ConfigFile)
			for _, name := range stores {
				f.start(name, "--restore", saved)
			}
			client := f.Dial(nil, f.file().Endpoints(nil)...)
			put(t, client, "key", "restored")
			if nameless {
				f.forgetRestore(stores)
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
				if own := read(t, filepath.Join(f.Dir, "a", "cluster.yaml")); strings.Contains(own, "generation: 1") {
					t.Fatal("a has taken the abandoned file:\n", own)
				}
				if reboot { // a was without its peers until now
					f.startEach(stores[1:])
				}
				expect(t, client, "key", "restored")
			}
		})
	}
}

func TestAMachineWithoutReplicasLearnsAcrossARestoreThatItMissed(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	f.add("d")
	f.change("apply")
	f.stop("d")
	saved := filepath.Join(f.Dir, "d", "host.json")
	write(t, saved, strings.Replace(read(t, saved), "{", `{"restore":"an earlier one",`, 1))
	old := read(t, f.ConfigFile)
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

// forgetRestore leaves machines as if an earlier release had restored them.
func (f *fleet) forgetRestore(names []string) {
	f.stopEach(names)
	for _, name := range names {
		saved := filepath.Join(f.Dir, name, "host.json")
		write(f.t, saved, strings.Replace(read(f.t, saved), `"restore"`, `"unknown"`, 1))
	}
	f.startEach(names)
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
