package migrate

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const striped = "shards: [leases, {name: events, stripes: 2}]"

func lastStripe(t *testing.T, cluster *harness.Cluster) string {
	return must(host.OpenDir(cluster.Dir))(t).Cluster.Shard("events").Stripes[1].Name
}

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
	cluster := start(t, striped)
	ours, endpoint := single(cluster.Client("")), cluster.StartEtcd(bump)
	succeed(t, cluster, "export", "--to", endpoint) // a run marks the etcd before it fences
	for i := range 40 {
		must(ours.main.Put(t.Context(), fmt.Sprint(prefixes[i%2], i), object))(t)
	}
	leaveFence(t, cluster, "default", shardapi.Fence{Level: shardapi.NoAccess}, 0)
	leaveFence(t, cluster, "events", shardapi.Fence{Level: shardapi.NoAccess}, 0)
	leaveFence(t, cluster, lastStripe(t, cluster), shardapi.Fence{Level: shardapi.NoWrites}, lapse)
	leaveFence(t, cluster, "leases", shardapi.Fence{Level: shardapi.NoWrites}, lapse)
	lapsed := time.Now().Add(lapse + 11*time.Second) // the take-over puts it off by 10 s
	slow := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		if c.is("Txn") {
			time.Sleep(time.Until(lapsed))
		}
		return c.send(ctx)
	})
	succeed(t, cluster, "export", "--to", slow, "--cut-over")
	if exported := single(cluster.Dial(nil, endpoint)).contents(t); len(exported) != 40 || ours.writable(t) {
		t.Errorf("etcd has %d keys of 40, or the cluster is not fenced", len(exported))
	}
}

func TestAFenceThatLapsesAsAnExportsRerunBegins(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(bump)
	succeed(t, cluster, "export", "--to", endpoint) // a run marks the etcd before it fences
	leaveFence(t, cluster, "default", shardapi.Fence{Level: shardapi.NoAccess}, 0)
	lapsing := leaveFence(t, cluster, "leases", shardapi.Fence{Level: shardapi.NoWrites}, 5*time.Second)
	before := must(lapsing.MoveState(t.Context()))(t).Run.LapsesAt
	must(livecopy.TakeOver(t.Context(), lapsing))(t)
	if after := must(lapsing.MoveState(t.Context()))(t).Run.LapsesAt; after != 0 && after <= before { // on a starved machine it may have lapsed
		t.Errorf("a take-over left the lapse at %v", after)
	}
	for lapse := 2 * time.Millisecond; lapse < 200*time.Millisecond; lapse += lapse / 2 {
		fence := shardapi.Fence{Level: shardapi.NoWrites}
		leases := leaveFence(t, cluster, "leases", fence, time.Hour)
		shorten := sync.OnceValue(func() error { // at the call to etcd that comes just before the take-over
			return leases.Step(t.Context(), shardapi.Step{Op: shardapi.OpFence, Body: fence.Append(nil), Lapse: lapse})
		})
		timed := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
			if err := shorten(); err != nil {
				return nil, err
			}
			return c.send(ctx)
		})
		succeed(t, cluster, "export", "--to", timed)
	}
	succeed(t, cluster, "export", "--to", endpoint, "--cut-over")
}

func TestStatusOfAShardWithOneStripeWhoseFenceHasLapsed(t *testing.T) {
	t.Parallel()
	cluster := start(t, striped)
	leaveFence(t, cluster, "events", shardapi.Fence{Level: shardapi.NoAccess}, 0)
	leaveFence(t, cluster, lastStripe(t, cluster), shardapi.Fence{Level: shardapi.Open}, 0)
	var problem string
	cluster.WaitFor("the fence to show as a partial one", func(status adminapi.Status) bool {
		problem = status.Shards[slices.IndexFunc(status.Shards, func(s adminapi.ShardStatus) bool { return s.Name == "events" })].Problem
		return strings.Contains(problem, "writes still reach "+lastStripe(t, cluster)+":")
	})
	client, taken := cluster.Client(""), 0
	for i := range 16 {
		if _, err := client.Put(t.Context(), fmt.Sprint(events, i), ""); err == nil {
			taken++
		}
	}
	if taken == 0 || taken == 16 {
		t.Errorf("%d of 16 puts succeeded, and status says: %s", taken, problem)
	}
}

// The import fences only once the process that stands by is ready, and that cannot read the pipe again.
func TestAnImportTakesItsClusterFileFromAPipe(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	const script = `cat "$1" | "$0" import --config /dev/stdin --from "$2" --cut-over`
	importing := exec.Command("sh", "-c", script, cluster.Executable, filepath.Join(cluster.Dir, "cluster.yaml"), cluster.StartEtcd(0))
	if output, err := (command{}).follow(t, importing); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
