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
	for _, how := range []string{"replaced", "still named", "lone"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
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

			f.startFrom(abandoned, "b")
			f.startFrom(abandoned, "c")
			for _, reboot := range []bool{false, true} {
				if reboot {
					f.stop("a")
					check(t, host.Release(filepath.Join(f.Dir, "a")))
					f.start("a")
				}
				time.Sleep(twoRoundsOfAsking)
				if own := read(t, filepath.Join(f.Dir, "a", "cluster.yaml")); strings.Contains(own, "generation: 1") {
					t.Fatal("a has taken the abandoned file:\n", own)
				}
				expect(t, client, "key", "restored")
			}
		})
	}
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
