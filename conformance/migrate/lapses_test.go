package migrate

import (
	"context"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// leaveFence leaves in a shard what a move does that is killed behind its fence.
func leaveFence(t *testing.T, cluster *harness.Cluster, name string, fence shardapi.Fence, lapse time.Duration) *livecopy.Shard {
	planned := must(host.OpenDir(cluster.Dir))(t).Cluster
	shard := livecopy.Connect(planned, planned.Shard(name), nil)
	t.Cleanup(shard.Client.Close)
	must(livecopy.TakeOver(t.Context(), shard))(t)
	must(0, shard.Step(t.Context(), shardapi.Step{Op: shardapi.OpFence, Body: fence.Append(nil), Lapse: lapse}))(t)
	return shard
}

func TestRepeatingASplitLeavesTheLapseOfAnother(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	splitting := []string{"split", "/b/", "b", "--no-kubernetes"}
	succeed(t, cluster, splitting...)
	other := shardapi.Fence{Keys: shardapi.KeyRange{Start: []byte("/a/"), End: []byte("/a0")}, Level: shardapi.Leaving}
	source := leaveFence(t, cluster, "default", other, time.Hour)
	succeed(t, cluster, splitting...)
	if left := must(source.MoveState(t.Context()))(t); len(left.Fences) != 1 || left.Run.LapsesAt == 0 {
		t.Errorf("want one fence that will lapse, got %+v", left)
	}
}

func TestAnExportsRerunOutlastsAnUnconfirmedFence(t *testing.T) {
	t.Parallel()
	const lapse = 5 * time.Second
	cluster := start(t, small)
	ours, endpoint := single(cluster.Client("")), cluster.StartEtcd(bump)
	ours.fill(t, 400, 10)
	leaveFence(t, cluster, "default", shardapi.Fence{Level: shardapi.NoAccess}, 0)
	leaveFence(t, cluster, "leases", shardapi.Fence{Level: shardapi.NoWrites}, lapse)
	lapsed := time.Now().Add(lapse + time.Second)
	slow := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		if c.is("Txn") {
			time.Sleep(time.Until(lapsed))
		}
		return c.send(ctx)
	})
	succeed(t, cluster, "export", "--to", slow, "--cut-over")
	if exported := single(cluster.Dial(nil, endpoint)).contents(t); len(exported) != 400 || ours.writable(t) {
		t.Errorf("etcd has %d keys of 400, or the cluster is not fenced", len(exported))
	}
}

// The import fences only once the process that stands by is ready, and that cannot read the pipe again.
func TestAnImportTakesItsClusterFileFromAPipe(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	const script = `cat "$1" | "$0" import --config /dev/stdin --from "$2" --cut-over`
	importing := exec.Command("sh", "-c", script, cluster.Executable, filepath.Join(cluster.Dir, "cluster.yaml"), cluster.StartEtcd(0))
	if output, err := importing.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
