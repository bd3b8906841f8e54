package operate

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/host/adminapi"
)

// A machine boots once without its disk, and is rebuilt. After the next boot nothing on it tells of that, but c, which missed the last write, remembers.
func TestAPeerOverrulesTheWordForALogThatWasLeftIdle(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.edit(small, small+"disks_never_rolled_back: true\n")
	f.foundOneShard()
	client := f.Dial(nil, f.file().Endpoints(nil)...)
	put(t, client, "key", "old")
	data, idle := filepath.Join(f.Dir, "a", "data", "default-1"), filepath.Join(f.Dir, "idle")
	f.stop("a")
	check(t, host.Release(filepath.Join(f.Dir, "a")))
	check(t, os.Rename(data, idle))
	f.start("a")
	f.waitReady()
	f.change("check")

	f.stop("c")
	f.waitUntil("a write", func() bool { _, err := client.Put(patient(t), "key", "new"); return err == nil })
	f.stop("b")
	f.stop("a")
	check(t, os.RemoveAll(data))
	check(t, os.Rename(idle, data))
	f.reboot("a")
	f.reboot("c")
	f.waitUntil("a to find its log old, or to serve", func() bool {
		return strings.Contains(read(t, filepath.Join(f.Dir, "a", "logs", "default-1.log")), "has run from another since") ||
			harness.Shard(f.statusOn("a"), "default").Committing
	})
	refused(t, f.Cluster, "known to have lost data", "vouch", "a", "--silent-machines-are-off", "--accept-data-loss", "--config", f.ConfigFile)
	f.start("b")
	f.waitReady()
	expect(t, client, "key", "new")
	f.change("check")
}

func (f *fleet) viewOn(name string) (view adminapi.View) {
	f.t.Helper()
	admin := f.admin()
	defer admin.Close()
	check(f.t, admin.Get(patient(f.t), f.file().Machine(name).AdminAddress, "/catalog", &view))
	return view
}

// expectNoCatalog fails if a machine gets a leader of the catalog, in longer than any wait after a start.
func (f *fleet) expectNoCatalog(name string) {
	f.t.Helper()
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(100 * time.Millisecond) {
		if view := f.viewOn(name); view.Leader != "" {
			f.t.Fatalf("%s leads the catalog", view.Leader)
		}
	}
}

// Two machines of an earlier release found the catalog. One dies, and the other goes back to its disk from before.
func TestAFounderThatGoesBackFoundsNoSecondCatalog(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	rebootAsEarlier := func(names ...string) {
		for _, name := range names {
			f.asAnEarlierRelease(filepath.Join(f.Dir, name))
			f.reboot(name)
		}
	}
	f.stopEach([]string{"c", "b", "a"})
	rebootAsEarlier("a", "b")
	f.waitUntil("vouch to be taken", func() bool {
		_, err := f.Run("vouch", "--accept-data-loss", "--config", f.ConfigFile)
		return err == nil
	})
	f.waitUntil("b to have the catalog", func() bool { return f.viewOn("b").State.Revision > 0 })

	f.stopEach([]string{"b", "a"})
	rebootAsEarlier("a", "c")
	f.expectNoCatalog("a")
	f.start("b")
	f.catalog()
}

func TestAnOldCopyOfTheOnlyVoterTakesNoCommands(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.edit(small, "shards: [{name: default, replicas: 1}]\n")
	f.edit(machine("b")+machine("c"), "")
	run(t, f.Cluster, "plan", f.ConfigFile)
	first, home := read(t, f.ConfigFile), filepath.Join(f.Dir, "a")
	f.start("a", "--init")
	f.waitReady()
	f.catalog()
	f.stop("a")
	saved := copyOf(t, home)
	f.reboot("a")
	f.change("vouch", "--accept-data-loss")
	f.waitReady()
	f.add("b", "c")
	f.edit("replicas: 1", "replicas: 3")
	f.change("apply")
	f.wipe("a")
	check(t, os.CopyFS(home, os.DirFS(saved)))

	resume := f.pauseSupervisors("b", "c")
	defer resume()
	f.startFrom(first, "a")
	f.expectNoCatalog("a")
	resume()
	f.waitReady()
}
