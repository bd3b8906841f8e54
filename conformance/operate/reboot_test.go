package operate

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/testkit/knownbug"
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
		if out := run(t, f.Cluster, "vouch", name, "--accept-data-loss", "--config", f.ConfigFile); strings.Count(out, "votes again") != shards {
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

func TestAPowerCutWithOneMachineDead(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	client := f.Dial(nil, f.file().Endpoints(nil)...)
	f.stop("c")
	put(t, client, "key", "saved")
	onB := f.statusOn("b")
	f.signalMachine(onB, "b", syscall.SIGSTOP) // so its supervisor restarts nothing
	for _, p := range harness.Processes(onB) {
		if p.PID != 0 {
			check(t, syscall.Kill(p.PID, syscall.SIGKILL))
		}
	}
	check(t, host.Release(filepath.Join(f.Dir, "b")))
	f.hosts["b"].Signal(syscall.SIGCONT)
	f.waitUntil("b's replica to wait for c, or to serve", func() bool {
		return strings.Contains(run(t, f.Cluster, "status", "--config", f.ConfigFile), "which may hold writes") ||
			harness.Shard(f.statusOn("b"), "default").Committing
	})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := client.Get(ctx, "key")
	if err != nil && !ranOutOfTime(err) && !errors.Is(err, rpctypes.ErrNoLeader) {
		t.Errorf("the get failed for more than the want of a leader: %v", err)
	}
	knownbug.Shows(t, "with one machine of three dead, a power cut of a second stops the shard", err)

	if out := f.change("vouch", "b", "--accept-data-loss"); !strings.Contains(out, "votes again") {
		t.Fatal(out)
	}
	f.waitUntil("the shard to commit", func() bool { return harness.Shard(f.statusOn("b"), "default").Committing })
	expect(t, client, "key", "saved")
	f.start("c")
	f.waitReady()
}
