package operate

import (
	"path/filepath"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/host"
)

// reboot starts a stopped machine with nothing left in its memory.
func (f *fleet) reboot(name string) {
	check(f.t, host.Release(filepath.Join(f.Dir, name)))
	f.start(name)
}

func TestRebootsWithOneMachineDead(t *testing.T) {
	f, client := startFleet(t)
	f.stop("c")
	keys := []string{"/registry/leases/a", "/other"}
	write := func(value string) (revision int64) {
		for _, key := range keys {
			f.waitUntil("a write to "+key, func() bool {
				reply, err := client.Put(patient(t), key, value)
				if err == nil {
					revision = reply.Header.Revision
				}
				return err == nil
			})
		}
		return revision
	}
	for _, name := range []string{"a", "b"} {
		write("before")
		f.stop(name)
		f.reboot(name)
	}
	before := write("sealed")

	// Two that reboot together lose each other's tokens, as after a power cut.
	shards := len(f.statusOn("a").Shards)
	f.stop("a")
	f.stop("b")
	f.reboot("a")
	f.reboot("b")
	f.waitUntil("both to wait for c", func() bool {
		return strings.Count(run(t, f.Cluster, "status", "--config", f.ConfigFile), "which may hold writes") == 2*shards
	})
	refused(t, f.Cluster, `no machine named "z"`, "vouch", "z", "--config", f.ConfigFile)
	for _, name := range []string{"a", "b"} {
		if out := run(t, f.Cluster, "vouch", name, "--config", f.ConfigFile); strings.Count(out, "votes again") != shards {
			t.Fatal(out)
		}
	}
	if after := write("vouched"); after-before > 100 {
		t.Errorf("the revision jumped from %d to %d", before, after)
	}
	f.start("c")
	f.waitReady()
	expect(t, client, keys[0], "vouched")
}
