package operate

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
)

func TestAnArchiveOutlivesItsAuthority(t *testing.T) {
	t.Parallel()
	c, archive := harness.New(t, harness.Options{Config: loneDefault + "\ntls: {dir: certs}\n"}), t.TempDir()
	certs := filepath.Join(filepath.Dir(c.ConfigFile), "certs")
	run(t, c, "certs", "--config", c.ConfigFile, "--out", certs)
	c.Up()
	c.Follow(archive)
	c.AwaitArchived(archive)
	c.Stop()
	check(t, os.RemoveAll(certs))
	run(t, c, "certs", "--config", c.ConfigFile, "--out", certs)
	c.Up()
	c.AwaitArchived(archive)
}

// followByCopy returns what starts a continuous backup by the cluster file as it is now.
func (f *fleet) followByCopy(archive string) func() *harness.Process {
	own := filepath.Join(f.t.TempDir(), "own.yaml")
	write(f.t, own, read(f.t, f.ConfigFile))
	return func() *harness.Process { return f.Spawn(f.Executable, "backup", "--follow", archive, "--config", own) }
}

func (f *fleet) putAndAwaitArchived(archive, key string) {
	f.t.Helper()
	put(f.t, f.Dial(nil, f.file().Endpoints(nil)...), key, "value")
	f.waitUntil(key+" to be archived", func() bool {
		out, err := f.Run("list", archive, key)
		return err == nil && strings.Contains(out, `"`+key)
	})
}

func TestAnArchiveOutlivesTheMachinesInItsFile(t *testing.T) {
	t.Parallel()
	f, archive := foundOneShard(t), t.TempDir()
	follow := f.followByCopy(archive)
	follower := follow()
	for _, names := range [][2]string{{"a", "d"}, {"b", "e"}, {"c", "f"}} {
		f.add(names[1])
		f.change("replace-machine", names[0], names[1])
		f.putAndAwaitArchived(archive, "after-"+names[0])
		f.stop(names[0])
	}
	time.Sleep(twoRoundsOfAsking)
	f.putAndAwaitArchived(archive, "last")
	interrupt(t, follower)
	follow()
	f.putAndAwaitArchived(archive, "restarted")
}

func TestAnOutageLeavesAnArchivesRulesAlone(t *testing.T) {
	t.Parallel()
	f, archive := foundOneShard(t), t.TempDir()
	follow := f.followByCopy(archive)
	follower := follow()
	f.edit("shards: [default]", "shards: [default]\nadmission: {rules: [{prefix: /hidden/, deny: true}]}")
	f.change("apply")
	denies := func(flags ...string) bool {
		dir := t.TempDir()
		_, err := f.Run(append([]string{"extract", archive, dir}, flags...)...)
		return err == nil && strings.Contains(read(t, filepath.Join(dir, "cluster.yaml")), "/hidden/")
	}
	f.waitUntil("the rule to be archived", func() bool { return denies() })
	f.stopEach([]string{"a", "b", "c"})
	for _, which := range []string{"a follower that ran before", "one that starts"} {
		time.Sleep(twoRoundsOfAsking)
		if !denies("--revision", "default=1", "--time", "0s ago") {
			t.Errorf("in an outage, %s drops the rule", which)
		}
		interrupt(t, follower)
		follower = follow()
	}
}

func TestARevisionFromAPauseKeepsTheRulesOfThatPause(t *testing.T) {
	t.Parallel()
	f, archive, saved := foundOneShard(t), t.TempDir(), t.TempDir()
	follow := f.followByCopy(archive)
	follower := follow()
	f.putAndAwaitArchived(archive, "before")
	interrupt(t, follower)
	f.edit("shards: [default]", "shards: [default]\nadmission: {rules: [{prefix: /hidden/, deny: true}]}")
	f.change("apply")
	client := f.Dial(nil, f.file().Endpoints(nil)...)
	put(t, client, "key", "wanted")
	_, revision := liveKeys(t, client, "key")
	put(t, client, "key", "mistaken")
	follow()
	f.putAndAwaitArchived(archive, "after")
	run(t, f.Cluster, "extract", archive, saved, fmt.Sprint("--revision=default=", revision))
	local := harness.New(t, harness.Options{Config: loneDefault})
	if !strings.Contains(read(t, filepath.Join(saved, "cluster.yaml")), "/hidden/") {
		t.Fatal("the backup lacks a rule that was in force at its revision")
	}
	refused(t, local, "denied", append(local.UpArgs(), "--restore", saved)...)
}

func TestAnArchiveTellsOfARestoreWhoseClockWasAhead(t *testing.T) {
	t.Parallel()
	f, archive, all := foundOneShard(t), t.TempDir(), []string{"a", "b", "c"}
	f.followByCopy(archive)()
	f.putAndAwaitArchived(archive, "key")
	at := time.Now().Format(time.RFC3339Nano)
	var highest int64
	for _, ahead := range []bool{true, false} {
		saved := t.TempDir()
		if run(t, f.Cluster, "extract", archive, saved, "--time", at); ahead { // a mark stands in for the clock
			write(t, filepath.Join(saved, fmt.Sprint("restored-", time.Now().Add(24*time.Hour).Unix())), "")
		}
		f.wipe(all...)
		for _, name := range all {
			f.start(name, "--restore", saved)
		}
		client := f.Dial(nil, f.waitReady().Endpoints...)
		f.putAndAwaitArchived(archive, fmt.Sprint(ahead))
		_, revision := liveKeys(t, client, "key")
		if revision <= highest {
			t.Errorf("revision %d follows %d", revision, highest)
		}
		highest = revision
	}
}
