package operate

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/version"
)

func TestARestoreKeepsTheClusterVersion(t *testing.T) {
	t.Parallel()
	const config = "shards: [{name: events, replicas: 1, stripes: 2}, {name: pods, replicas: 1}, {name: default, replicas: 1}]"
	c := harness.Start(t, harness.Options{Config: config, Args: []string{"--no-restart"}})
	put(t, c.Client(""), "key", "saved")
	c.Kill("pods-1")
	dir := filepath.Join(t.TempDir(), "backup")
	refused(t, c, `lacks the shard "pods"`, "backup", dir, "--dir", c.Dir)
	c.Stop()

	restored := harness.Start(t, harness.Options{Config: config, Args: []string{"--restore", dir, "--restore-empty", "pods"}})
	restored.WaitFor("every group to run by the newest version", isNewest)
}

func isNewest(s adminapi.Status) bool { return s.ClusterVersion == version.Newest }

func TestAShardThatBeginsAgainKeepsTheClusterVersion(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: "shards: [{name: pods, replicas: 1}, {name: default, replicas: 1}]"})
	put(t, c.Client(""), "key", "saved")
	lost := harness.Shard(c.Status(), "pods").Replicas[0].DataDir
	c.Stop()
	check(t, os.RemoveAll(lost))
	c.Launch()
	c.WaitFor("both replicas to answer", func(s adminapi.Status) bool {
		return harness.Shard(s, "default").Committing && harness.Shard(s, "pods").Replicas[0].Role != adminapi.RoleDown
	})
	run(t, c, "recover", "--shard", "pods", "--accept-data-loss", "--dir", c.Dir)
	if s := c.WaitReady(); !isNewest(s) {
		t.Errorf("it runs by cluster version %d", s.ClusterVersion)
	}
}
