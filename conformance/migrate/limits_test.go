package migrate

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

func TestAnImportNeedsRoomBeyondItsKeys(t *testing.T) {
	t.Parallel()
	const config = "shards: [{name: default, budget: %dMiB}]"
	cluster := start(t, fmt.Sprintf(config, 16))
	endpoint := cluster.StartEtcd(0)
	single(cluster.Dial(nil, endpoint)).fill(t, 3800, 4000) // 94% of it
	importing := []string{"import", noResources, "--from", endpoint, "--cut-over"}
	if output, err := (command{args: importing}).run(t, cluster); err == nil || !strings.Contains(output, "larger `budget`") || strings.Contains(output, "Fencing") {
		t.Fatalf("got %v\n%s", err, output)
	}
	cluster.Stop()
	must(0, os.WriteFile(cluster.ConfigFile, fmt.Appendf(nil, config, 32), 0o600))(t)
	cluster.Up()
	succeed(t, cluster, importing...)
	must(cluster.Client("").Put(t.Context(), "/registry/secrets/ns-2/new", "x"))(t)
}

func TestAnExportStopsAtAnotherFence(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint, planned := cluster.StartEtcd(bump), must(host.OpenDir(cluster.Dir))(t).Cluster
	must(cluster.Client("").Put(t.Context(), "/registry/a", object))(t)
	home := shardclient.ForCommand(planned, planned.Default(), nil)
	defer home.Close()
	var split sync.Once
	beside := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		if c.is("Txn") {
			split.Do(func() {
				fence := shardapi.Fence{Keys: shardapi.KeyRange{Start: []byte("/registry/a"), End: []byte("/registry/b")}, Level: shardapi.NoAccess}
				if reply := home.Do(ctx, shardapi.OpFence, fence.Append(nil), admission.Ticket{Level: admission.Normal, Cost: 1}); reply.Code != shardapi.OK {
					t.Errorf("the fence got code %d", reply.Code)
				}
			})
		}
		return c.send(ctx)
	})
	refuse(t, cluster, "a split has fenced", "export", "--to", beside, "--cut-over")
}

// The freeze would otherwise grow with the number of leases, until no cutover fits it.
func TestAnExportRenewsInItsFreezeOnlyWhatClientsHaveRenewed(t *testing.T) {
	t.Parallel()
	const ttl, idle, busy = 3600, 1, 2
	cluster := start(t, small)
	endpoint, ours := cluster.StartEtcd(bump), cluster.Client("default")
	leased(t, ours, idle, ttl, "/registry/idle")
	leased(t, ours, busy, ttl, "/registry/busy")
	time.Sleep(3 * time.Second)
	var renewed time.Time
	var copying sync.Once
	slow := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		if c.is("Txn") && strings.Contains(string(must(proto.Marshal(c.request))(t)), "/registry/busy") {
			copying.Do(func() { // both have been granted in etcd
				time.Sleep(10 * time.Second)
				renewed = time.Now()
				must(ours.KeepAliveOnce(ctx, busy))(t)
			})
		}
		return c.send(ctx)
	})
	succeed(t, cluster, "export", "--to", slow, "--cut-over")
	fresh := cluster.Dial(nil, endpoint)
	used := func(id clientv3.LeaseID) time.Duration {
		return time.Duration(ttl-must(fresh.TimeToLive(t.Context(), id))(t).TTL) * time.Second // rounded up
	}
	if used := used(busy); used > time.Since(renewed)+time.Second {
		t.Errorf("a lease that was renewed %v ago has used %v", time.Since(renewed), used)
	}
	if used := used(idle); used < 10*time.Second {
		t.Errorf("a lease that nobody renewed has used only %v", used)
	}
}
