package operate

import (
	"errors"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/testkit/knownbug"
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

	var misleads error
	if out, err := c.Run("list", archive, "/", "--time", unfollowed); err != nil && strings.Count(run(t, c, "verify", archive), "can be restored") == 1 {
		misleads = errors.New(out)
	}
	knownbug.Shows(t, "verify counts times in which the continuous backup had stalled or stopped", misleads)
}
