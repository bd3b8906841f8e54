package operate

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host"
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
	refused(t, f.Cluster, "known to have lost data", "vouch", "a", "--config", f.ConfigFile)
	f.start("b")
	f.waitReady()
	expect(t, client, "key", "new")
	f.change("check")
}
