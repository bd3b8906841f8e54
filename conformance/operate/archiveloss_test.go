package operate

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
)

func awaitFiles(t *testing.T, pattern string, count int) (names []string) {
	t.Helper()
	if !harness.Await(100*time.Millisecond, func() bool { names, _ = filepath.Glob(pattern); return len(names) >= count }) {
		t.Fatalf("%s has only %q", pattern, names)
	}
	return names
}

func TestAnArchiveThatLosesACopy(t *testing.T) {
	t.Parallel()
	c, archive := harness.Start(t, harness.Options{Config: loneDefault}), t.TempDir()
	put(t, c.Client(""), "key", "value")
	follower := c.Follow(archive, "--full-every", "2s")
	awaitFiles(t, filepath.Join(archive, "default", "*.copy"), 3)
	at := c.AwaitArchived(archive)
	interrupt(t, follower)

	t.Run("fails verify", func(t *testing.T) {
		for i := range 2 {
			archive := copyOf(t, archive)
			list := awaitFiles(t, filepath.Join(archive, "default", "*.copy"), 3)[i]
			check(t, os.Remove(list))
			refused(t, c, filepath.Base(list)+" is missing", "verify", archive)
		}
	})
	t.Run("keeps the one before it, and takes another", func(t *testing.T) {
		states := awaitFiles(t, filepath.Join(archive, "default", "*", "*.state"), 3)
		for _, name := range states[1:] {
			check(t, os.Remove(name))
		}
		since, err := time.Parse(time.RFC3339, at)
		check(t, err)
		follower := c.Follow(archive, "--keep", (time.Since(since) + time.Second).String())
		if !harness.Await(10*time.Millisecond, func() bool { return c.Printed("cannot delete old files") > 0 }) {
			t.Error("the follower let its last whole copy go")
		}
		if !harness.Await(100*time.Millisecond, func() bool { _, err := c.Run("verify", archive); return err == nil }) {
			t.Error("the follower goes on with a copy that is lost")
		}
		interrupt(t, follower)
	})
}

// Every file is whole, but the copy is another cluster's.
func TestVerifyReplaysAnArchivesChanges(t *testing.T) {
	t.Parallel()
	var c *harness.Cluster
	var lists []string
	for _, versions := range []int{1, 0} {
		c = harness.Start(t, harness.Options{Config: loneDefault})
		for range versions {
			put(t, c.Client(""), "key", "copied")
		}
		archive := t.TempDir()
		follower := c.Follow(archive)
		c.AwaitArchived(archive)
		put(t, c.Client(""), "key", "changed")
		c.AwaitArchived(archive)
		interrupt(t, follower)
		lists = append(lists, awaitFiles(t, filepath.Join(archive, "default", "*.copy"), 1)[0])
	}
	stateOf := func(list string) string { return filepath.Join(strings.TrimSuffix(list, ".copy"), "default.state") }
	write(t, lists[0], read(t, lists[1]))
	write(t, stateOf(lists[0]), read(t, stateOf(lists[1])))
	archive := filepath.Dir(filepath.Dir(lists[0]))
	refused(t, c, "after version", "extract", archive, t.TempDir())
	refused(t, c, "after version", "verify", archive)
}
