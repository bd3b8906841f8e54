package migrate

import (
	"path/filepath"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// Probes only read these keys, so one that exists is a client's own.
var healthKeys = []string{"health", "/registry/health"}

func expectHealthKeys(t *testing.T, client *clientv3.Client) {
	t.Helper()
	for _, key := range healthKeys {
		if must(client.Get(t.Context(), key))(t).Count != 1 {
			t.Fatalf("%s was left behind", key)
		}
	}
}

func TestNoMoveLeavesAHealthKeyBehind(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(0)
	for _, key := range healthKeys {
		must(cluster.Dial(nil, endpoint).Put(t.Context(), key, "mine"))(t)
	}
	succeed(t, cluster, "import", noResources, "--from", endpoint, "--cut-over")
	expectHealthKeys(t, cluster.Client(""))

	live := []string{"export", "--to", cluster.StartEtcd(bump), "--cut-over"}
	refuse(t, cluster, `health" is not an object`, live...)

	must(cluster.Client("leases").Put(t.Context(), "health", "another"))(t)
	refuse(t, cluster, `has a key "health" of its own`, "export", "--snapshot", filepath.Join(t.TempDir(), "etcd.db"), "--cut-over")
	refuse(t, cluster, `has a key "health" of its own`, live...)
	must(cluster.Client("leases").Delete(t.Context(), "health"))(t)

	expectHealthKeys(t, cluster.Dial(nil, cluster.RestoreEtcd(exportSnapshot(t, cluster))))
}
