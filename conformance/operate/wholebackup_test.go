package operate

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/backup"
	"example.com/keyspace.git/internal/host/adminapi"
)

// Shards that the first release founded all have one lineage, so that does not tell their replicas apart.
func TestABackupDoesNotBelieveAWrongFile(t *testing.T) {
	t.Parallel()
	c := harness.New(t, harness.Options{Config: twoShards})
	current := c.Executable
	c.Executable = harness.Release(t, harness.FirstRelease)
	c.Up()
	put(t, c.Client(""), leaseKey, "v")
	c.Stop()
	c.Executable = current
	c.Up()
	running, wrong := read(t, filepath.Join(c.Dir, "cluster.yaml")), filepath.Join(t.TempDir(), "cluster.yaml")

	// As after two moves, in which each replica took the port that the other had freed.
	write(t, wrong, strings.NewReplacer("leases-1:", "default-1:", "default-1:", "leases-1:").Replace(running))
	run(t, c, "move-leader", "leases-3", "--dir", c.Dir)
	run(t, c, "move-leader", "default-3", "--dir", c.Dir)
	dir := t.TempDir()
	if out := run(t, c, "backup", dir, "--config", wrong); !strings.Contains(out, `"leases": 1 keys`) {
		t.Errorf("the backup has another shard under the name of leases:\n%s", out)
	}
	check(t, os.Remove(backup.Layout(dir)))
	refused(t, c, backup.Layout(dir), "verify", dir)

	edited := strings.Replace(running, "- name: leases\n", "- name: leases\n    prefixes: [/registry/leases/, /registry/masterleases/, /registry/secrets/]\n", 1)
	write(t, wrong, edited)
	dir = t.TempDir()
	if run(t, c, "backup", dir, "--config", wrong); edited == running || strings.Contains(read(t, backup.Layout(dir))+read(t, filepath.Join(dir, "manifest.json")), "secrets") {
		t.Error("the backup gives leases keys that it does not have")
	}
	run(t, c, "verify", dir)
}

func TestRecoverTakesBackStripesThatTheirOrderingGroupHasLost(t *testing.T) {
	t.Parallel()
	const config = "shards: [{name: leases, stripes: 2}, {name: default, replicas: 1}]"
	c, dir := harness.Start(t, harness.Options{Config: config}), filepath.Join(t.TempDir(), "backup")
	run(t, c, "backup", dir, "--dir", c.Dir)
	client := c.Client("leases")
	lease, err := client.Grant(patient(t), 600)
	check(t, err)
	_, err = client.Put(patient(t), leaseKey, "later", clientv3.WithLease(lease.ID))
	check(t, err)
	put(t, client, leaseKey+"-plain", "later")
	c.Stop()

	// Only the ordering group's machines are restored.
	cluster, err := topology.Load(filepath.Join(c.Dir, "cluster.yaml"))
	check(t, err)
	for _, r := range cluster.Shard("leases").Replicas {
		data := filepath.Join(c.Dir, "data", r.ID)
		check(t, os.RemoveAll(data))
		check(t, backup.Founder(t.Context(), dir, io.Discard)(cluster, r.ID, data))
	}
	c.Launch()
	c.WaitFor("recover to find the stripes disowned", func(adminapi.Status) bool {
		out, _ := c.Run("recover", "--shard", "leases", "--dir", c.Dir)
		return strings.Count(out, "has lost track of it") == 2
	})
	run(t, c, "recover", "--shard", "leases", "--accept-data-loss", "--dir", c.Dir)
	c.WaitReady()
	expect(t, client, leaseKey, "later")
	put(t, client, leaseKey+"-plain", "again")
}
