package operate

import (
	"os"
	"testing"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
)

func TestSnapshotsPassBothWaysBetweenThisBuildAndTheLastRelease(t *testing.T) {
	t.Parallel()
	c := harness.New(t, harness.Options{Config: small, Args: []string{"--no-restart"}})
	this := c.Executable
	c.Executable = harness.Release(t, harness.RollingRelease)
	c.Up()
	put(t, c.Client(""), "key", "saved")
	status := c.WaitReady()
	replicas := harness.Shard(status, "default").Replicas
	// The first has only the release's replicas to copy, and the last only this build's.
	for i, executable := range []string{this, this, c.Executable} {
		r := replicas[i]
		c.Kill(r.ID)
		check(t, os.RemoveAll(r.DataDir))
		c.Spawn(append([]string{executable}, harness.Find(status, r.ID).Argv[1:]...)...)
		c.WaitFor(r.ID+" to be rebuilt", func(s adminapi.Status) bool {
			now := harness.Shard(s, "default").Replicas[i]
			return now.Keys == 1 && now.Role != replica.RoleRecovering
		})
	}
}
