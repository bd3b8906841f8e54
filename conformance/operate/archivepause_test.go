package operate

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
)

func TestEveryTimeInASpanOfAnArchiveCanBeRestored(t *testing.T) {
	t.Parallel()
	c, archive := harness.Start(t, harness.Options{Config: loneDefault}), filepath.Join(t.TempDir(), "archive")
	follower := c.Follow(archive)
	c.AwaitArchived(archive)
	follower.Signal(syscall.SIGINT)
	check(t, follower.Wait())
	time.Sleep(11 * time.Second)
	unfollowed := time.Now().Format(time.RFC3339Nano)
	c.Follow(archive)
	c.AwaitArchived(archive)

	refused(t, c, "it was not following the shard then", "list", archive, "/", "--time", unfollowed)
	if out := run(t, c, "verify", archive); strings.Count(out, "can be restored") < 2 || !strings.Contains(out, "default has no moment between") {
		t.Errorf("verify counts the pause:\n%s", out)
	}
}

const twoLoneShards = "shards: [{name: a, prefixes: [/a/], replicas: 1}, {name: default, replicas: 1}]"

func interrupt(t *testing.T, p *harness.Process) {
	t.Helper()
	p.Signal(syscall.SIGINT)
	check(t, p.Wait())
}

// advised returns the flags that a command's error quotes, in turn.
func advised(t *testing.T, c *harness.Cluster, args ...string) (choices [][]string) {
	t.Helper()
	out, err := c.Run(args...)
	for _, quoted := range regexp.MustCompile("`(--.*?)`").FindAllStringSubmatch(out, -1) {
		choices = append(choices, strings.Fields(quoted[1]))
	}
	if err == nil || len(choices) != 2 {
		t.Fatalf("keyspace %v gave %v, and should fail with two choices:\n%s", args, err, out)
	}
	return choices
}

func TestARevisionFromAPauseOfAnArchive(t *testing.T) {
	t.Parallel()
	c, archive := harness.Start(t, harness.Options{Config: twoLoneShards}), t.TempDir()
	client, follower := c.Client("a"), c.Follow(archive)
	c.AwaitArchived(archive)
	interrupt(t, follower)
	put(t, c.Client("default"), "secret", "earlier")
	lease, err := client.Grant(patient(t), 3600)
	check(t, err)
	written, err := client.Put(patient(t), "/a/key", "leased", clientv3.WithLease(lease.ID))
	check(t, err)
	_, err = client.Revoke(patient(t), lease.ID)
	check(t, err)
	time.Sleep(3 * time.Second)
	c.Follow(archive)
	later, revision := c.AwaitArchived(archive), fmt.Sprint("--revision=a=", written.Header.Revision)

	t.Run("has no time for the other shards", func(t *testing.T) {
		for want, flags := range advised(t, c, "extract", archive, t.TempDir(), revision) { // before the pause, and after it
			if got := archivedKeys(t, c, archive, "secret", append(flags, revision)...); len(got) != want {
				t.Errorf("with %v, the other shard has %v", flags, got)
			}
		}
	})
	t.Run("keeps the keys of a lease that no moment shows", func(t *testing.T) {
		restored := restoreMoment(t, c, twoLoneShards, archive, revision, "--time", later).Client("a")
		left, err := restored.TimeToLive(patient(t), lease.ID)
		if check(t, err); left.TTL < 3000 {
			t.Errorf("a lease that had an hour left has %d s", left.TTL)
		}
		expect(t, restored, "/a/key", "leased")
	})
}

func TestAnArchiveWhoseShardIsDown(t *testing.T) {
	t.Parallel()
	c, archive := harness.Start(t, harness.Options{Config: twoLoneShards, Args: []string{"--no-restart"}}), t.TempDir()
	c.Follow(archive)
	put(t, c.Client("a"), "/a/key", "last")
	c.AwaitArchived(archive)
	put(t, c.Client("default"), "secret", "later")
	c.AwaitArchived(archive)
	if age := time.Since(time.UnixMilli(harness.Shard(c.Status(), "a").Replicas[0].Archived)); age > time.Minute {
		t.Errorf("status has the archive %v behind", age)
	}
	c.Kill("a-1")
	time.Sleep(30 * time.Second)
	if !harness.Await(time.Second, func() bool {
		out, err := c.Run("verify", archive)
		return err != nil && strings.Contains(out, "has been unable to save a since")
	}) {
		t.Error("verify passes an archive that has stalled")
	}
	if flags := advised(t, c, "extract", archive, t.TempDir())[0]; len(archivedKeys(t, c, archive, "", flags...)) != 2 {
		t.Errorf("%v takes the other shard back too", flags)
	}
	c.Restart("a-1")
	c.AwaitArchived(archive)
}
