package operate

import (
	"io"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/commands/backup"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/replica/disk"
)

func TestABackupSavesTheShardsThatAreUpAndNeverPassesForWhole(t *testing.T) {
	t.Parallel()
	const config = "shards: [{name: leases, replicas: 1}, {name: events, replicas: 1, stripes: 2}, {name: pods, replicas: 1}, {name: default, replicas: 1}]"
	c := harness.Start(t, harness.Options{Config: config, Args: []string{"--no-restart"}})
	client, dir := c.Client(""), filepath.Join(t.TempDir(), "backup")
	for _, resource := range []string{"leases", "events", "pods", "secrets"} {
		put(t, client, "/registry/"+resource+"/shop/a", "saved")
	}
	c.Kill("pods-1", harness.Shard(c.Status(), "events").Replicas[1].ID)
	for _, args := range [][]string{{"backup", dir, "--dir", c.Dir}, {"verify", dir}} {
		out, err := c.Run(args...)
		if t.Log(out); err == nil || !strings.Contains(out, `lacks the shard "events"`) || !strings.Contains(out, `lacks the shard "pods"`) || !strings.Contains(out, `"leases": 1 keys`) {
			t.Fatalf("%s gave %v", args[0], err)
		}
	}
	refused(t, c, "holds a backup already", "backup", dir, "--dir", c.Dir)
	c.Stop()

	restored := harness.New(t, harness.Options{Config: config, Args: []string{"--restore", dir, "--restore-empty", "events"}})
	refused(t, restored, "INCOMPLETE", restored.UpArgs()...)
	refused(t, restored, "not a shard that the backup", append(restored.UpArgs(), "--restore-empty", "pods,leases")...)
	fewer := harness.New(t, harness.Options{Config: "shards: [leases]", Args: []string{"--restore", dir}})
	refused(t, fewer, "INCOMPLETE", fewer.UpArgs()...)

	client = harness.Start(t, harness.Options{Config: config, Args: []string{"--restore", dir, "--restore-empty", "events,pods"}}).Client("")
	expect(t, client, "/registry/leases/shop/a", "saved")
	expect(t, client, "/registry/secrets/shop/a", "saved")
	for _, prefix := range []string{"/registry/events/", "/registry/pods/"} {
		got, err := client.Get(patient(t), prefix, clientv3.WithPrefix())
		if check(t, err); got.Count != 0 {
			t.Errorf("%s has %d keys", prefix, got.Count)
		}
		if ended := <-client.Watch(patient(t), prefix, clientv3.WithPrefix(), clientv3.WithRev(3)); ended.CompactRevision == 0 {
			t.Errorf("a watcher of %s from before the restore is not told to list again: %v", prefix, ended.Err())
		}
		put(t, client, prefix+"shop/b", "new")
	}
}

// fillingDisk has no room for the default shard.
type fillingDisk struct{ disk.FS }

func (d fillingDisk) Create(path string, use disk.Use) (disk.File, error) {
	if strings.HasPrefix(filepath.Base(path), "default.") {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(path, use)
}

func TestABackupThatFillsItsDiskCanBeRepeated(t *testing.T) {
	t.Parallel()
	c, dir := harness.Start(t, harness.Options{Config: twoLoneShards}), t.TempDir()
	admin, err := host.OpenDir(c.Dir)
	check(t, err)
	if backup.Take(t.Context(), admin, fillingDisk{disk.OS()}, dir, io.Discard) == nil {
		t.Fatal("the backup passed with a full disk")
	}
	run(t, c, "backup", dir, "--dir", c.Dir)
}
