package migrate

import (
	"os"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"example.com/keyspace.git/conformance/harness"
)

func dialLarge(t *testing.T, endpoints ...string) *clientv3.Client {
	client := must(clientv3.New(clientv3.Config{Endpoints: endpoints, MaxCallSendMsgSize: 32 << 20, Logger: zap.NewNop()}))(t)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func TestAnObjectThatCouldNotBeWrittenAgainStopsTheImport(t *testing.T) {
	t.Parallel()
	const key, config = "/registry/configmaps/ns/large", "shards: [default]\n"
	cluster := start(t, config)
	endpoint := cluster.StartEtcd(0, "--max-request-bytes=10485760")
	old, value := dialLarge(t, endpoint), strings.Repeat("x", 9<<20)
	revision := must(old.Put(t.Context(), key, value))(t).Header.Revision
	if output, err := (command{args: []string{"import", noResources, "--from", endpoint, "--cut-over"}}).run(t, cluster); err == nil ||
		!strings.Contains(output, "max_request") || strings.Contains(output, "Fencing") {
		t.Fatalf("got %v\n%s", err, output)
	}

	cluster.Stop()
	must(0, os.WriteFile(cluster.ConfigFile, []byte(config+"max_request: 9.5MiB\n"), 0o600))(t)
	cluster.Up()
	succeed(t, cluster, "import", noResources, "--from", endpoint, "--cut-over")
	ours := dialLarge(t, cluster.Endpoints("")...)
	swap := ours.Txn(t.Context()).If(clientv3.Compare(clientv3.ModRevision(key), "=", revision)).Then(clientv3.OpPut(key, value+"y")).Else(clientv3.OpGet(key))
	if !must(swap.Commit())(t).Succeeded {
		t.Error("the swap failed")
	}
	if seen := <-ours.Watch(t.Context(), key, clientv3.WithRev(revision+1), clientv3.WithPrevKV()); len(seen.Events) != 1 || string(seen.Events[0].Kv.Value) != value+"y" {
		t.Errorf("a watcher got %d events and the error %v", len(seen.Events), seen.Err())
	}
	if _, err := ours.Put(t.Context(), key, value+value[:600<<10]); rpctypes.Error(err) != rpctypes.ErrRequestTooLarge { //nolint:errorlint // etcd's errors are values
		t.Errorf("a put past the limit gives %v", err)
	}
}

func TestAnotherEtcdPrefixIsNoticedAndServed(t *testing.T) {
	t.Parallel()
	const prefix, lease = "/clusters/a", "/clusters/a/leases/kube-node-lease/node-1"
	plain := harness.Start(t, harness.Options{Config: "shards: [leases]"})
	endpoint := plain.StartEtcd(0)
	old := single(plain.Dial(nil, endpoint))
	must(old.main.Put(t.Context(), lease, "x"))(t)
	refuse(t, plain, `etcd_prefix: "`+prefix+`"`, "import", noResources, "--from", endpoint, "--cut-over")
	if !old.writable(t) {
		t.Fatal("etcd was fenced")
	}

	cluster := start(t, "{shards: [leases], etcd_prefix: "+prefix+"}")
	succeed(t, cluster, "import", noResources, "--from", endpoint, "--cut-over")
	leases := cluster.Client("leases")
	if listed := must(leases.Get(t.Context(), prefix+"/leases/", clientv3.WithPrefix()))(t); listed.Count != 1 {
		t.Errorf("the lease shard has %d keys", listed.Count)
	}
	if flags := must(cluster.Run("kube-flags", "--dir", cluster.Dir))(t); !strings.Contains(flags, "--etcd-prefix="+prefix+"\n") {
		t.Errorf("kube-flags prints %s", flags)
	}
}

func TestAMoveDoesNotDropTLSUnasked(t *testing.T) {
	t.Parallel()
	cluster := start(t, "shards: [default]")
	refuse(t, cluster, "--insecure", "import", noResources, "--from", "https://"+cluster.StartEtcd(0))
}
