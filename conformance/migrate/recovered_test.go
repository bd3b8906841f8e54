package migrate

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
)

func TestAnImportedShardThatIsRecoveredFromItsCopyIsReopened(t *testing.T) {
	t.Parallel()
	const key = events + "ns/a"
	cluster := start(t, "shards: [default, events]\n")
	endpoint := cluster.StartEtcd(0)
	must(cluster.Dial(nil, endpoint).Put(t.Context(), key, "v"))(t)
	succeed(t, cluster, "import", noResources, "--from", endpoint)
	refuse(t, cluster, "still loading", "reopen")
	cluster.WaitFor("every replica to have the copy", func(s adminapi.Status) bool {
		return !slices.ContainsFunc(harness.Shard(s, "events").Replicas, func(r adminapi.ReplicaStatus) bool { return r.Keys == 0 })
	})
	cluster.Stop()
	data, saved := filepath.Join(cluster.Dir, "data"), t.TempDir()
	must(0, os.CopyFS(saved, os.DirFS(filepath.Join(data, "events-1"))))(t)
	cluster.Launch()
	cluster.WaitFor("the shards", func(s adminapi.Status) bool {
		return !slices.ContainsFunc(s.Shards, func(shard adminapi.ShardStatus) bool { return !shard.Committing })
	})
	succeed(t, cluster, "import", noResources, "--from", endpoint, "--cut-over")

	cluster.Stop()
	for _, id := range []string{"events-1", "events-2", "events-3"} {
		must(0, os.RemoveAll(filepath.Join(data, id)))(t)
	}
	must(0, os.CopyFS(filepath.Join(data, "events-1"), os.DirFS(saved)))(t)
	cluster.Launch()
	cluster.WaitFor("the recovery", func(adminapi.Status) bool {
		_, err := cluster.Run("recover", "--shard", "events", "--accept-data-loss", "--dir", cluster.Dir)
		return err == nil
	})
	refuse(t, cluster, "--accept-data-loss", "reopen")
	succeed(t, cluster, "reopen", "--accept-data-loss")
	client := cluster.Client("")
	if got := must(client.Get(t.Context(), key))(t); got.Count != 1 {
		t.Errorf("got %v", got.Kvs)
	}
	must(client.Put(t.Context(), key, "w"))(t)
}

func TestReopenServesNoUnfinishedImportIntoAClusterWhoseRevisionsHaveJumped(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	succeed(t, cluster, "export", "--to", cluster.StartEtcd(bump), "--cut-over")
	succeed(t, cluster, "reopen") // which jumps as a restore does
	succeed(t, cluster, "import", "--from", cluster.StartEtcd(0))
	refuse(t, cluster, "--accept-data-loss", "reopen")
	if single(cluster.Client("")).writable(t) {
		t.Error("the cluster takes writes beside an etcd that is in service")
	}
}
