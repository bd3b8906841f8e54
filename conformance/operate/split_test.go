package operate

import (
	"path/filepath"
	"strings"
	"testing"

	"example.com/keyspace.git/conformance/harness"
)

func TestSplitAcrossMachines(t *testing.T) {
	f, client := startFleet(t)
	finish := counters(t, client)
	args := []string{"split", "/registry/other/", "other", "--dir", filepath.Join(f.Dir, "a")}

	f.stop("c")
	refused(t, f.Cluster, "needs every machine", args...)
	f.start("c")
	f.waitReady()
	t.Log(run(t, f.Cluster, args...))

	// The operator's file is now out of date. A machine prefers its own, and apply refuses it.
	f.stop("b")
	f.start("b")
	f.waitUntil("every replica to be back", func() bool { return f.statusOn("b").Ready() })
	refused(t, f.Cluster, "generation", "apply", "--config", f.ConfigFile)
	if out := f.change("backup", t.TempDir()); !strings.Contains(out, `"other": 4 keys`) {
		t.Error("the backup lacks the new shard")
	}
	finish()
	if moved := harness.Shard(f.statusOn("a"), "other"); moved.Replicas[0].Keys != 4 {
		t.Errorf("the new shard holds %d keys, want 4 counters", moved.Replicas[0].Keys)
	}
}

func TestSplitOffABulkShardWithTLS(t *testing.T) {
	const key = "/registry/events/shop/web.1"
	c, certs := startTLS(t)
	config := credentials(t, certs, "client-kube-apiserver")
	put(t, c.Dial(config, c.Endpoints("")...), key, "before")
	run(t, c, "split", "/registry/events/", "events", "--dir", c.Dir)
	for _, shard := range []string{"", "default", "events"} {
		expect(t, c.Dial(config, c.Endpoints(shard)...), key, "before")
	}
}
