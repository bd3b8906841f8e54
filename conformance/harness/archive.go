package harness

import (
	"os"
	"regexp"
	"strings"
	"time"

	"example.com/keyspace.git/internal/host/adminapi"
)

// Follow starts a continuous backup of the cluster.
func (c *Cluster) Follow(archive string, flags ...string) *Process {
	return c.Spawn(append([]string{c.Executable, "backup", "--follow", archive, "--dir", c.Dir}, flags...)...)
}

var restorable = regexp.MustCompile(`(\S+) can be restored from \S+ to (\S+):`)

// AwaitArchived waits until an archive is sound, and has a moment of each shard that is later than the call. It returns a time that is later still.
func (c *Cluster) AwaitArchived(archive string) string {
	c.t.Helper()
	for range 2 { // the first moment to be stamped after the call may have been asked for before it
		called := time.Now()
		c.WaitFor("the archive to catch up", func(adminapi.Status) bool {
			out, err := c.Run("verify", archive)
			behind := map[string]bool{}
			for _, span := range restorable.FindAllStringSubmatch(out, -1) {
				behind[span[1]] = true
				if end, _ := time.Parse(time.RFC3339, span[2]); end.After(called) {
					delete(behind, span[1])
				}
			}
			return err == nil && len(behind) == 0
		})
	}
	return time.Now().Format(time.RFC3339Nano)
}

// Printed returns how often the programs that Spawn has started have printed some words.
func (c *Cluster) Printed(words string) int {
	text, err := os.ReadFile(c.output)
	c.must(err)
	return strings.Count(string(text), words)
}
