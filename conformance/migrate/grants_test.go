package migrate

import (
	"context"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/conformance/harness"
)

// loseGrant has an export fail with no answer to the grant of lease 1, which then ends in the cluster.
func loseGrant(t *testing.T, cluster *harness.Cluster, endpoint string) *recording {
	var grants recording
	holding := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		if c.is("LeaseGrant") {
			grants.add(c)
			return nil, rpctypes.ErrGRPCTimeout
		}
		return c.send(ctx)
	})
	ours := cluster.Client("default")
	leased(t, ours, 1, 600, "/registry/a")
	refuse(t, cluster, "timed out", "export", "--to", holding)
	must(ours.Revoke(t.Context(), 1))(t)
	return &grants
}

func TestAGrantThatAProxyHoldsPastAnExportRevivesNoLease(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(bump)
	grants := loseGrant(t, cluster, endpoint)
	refuse(t, cluster, "export to a new, empty etcd", "export", "--to", endpoint, "--cut-over")
	refuse(t, cluster, "export to a new, empty etcd", "export", "--to", endpoint)
	if !single(cluster.Client("")).writable(t) {
		t.Error("the refusal left the cluster fenced")
	}
	endpoint = cluster.StartEtcd(bump)
	succeed(t, cluster, "export", "--to", endpoint, "--cut-over")
	grants.replay(t)
	expectEnded(t, cluster.Dial(nil, endpoint), 1)
}

func TestAnExportThatIsInterruptedInItsGrantsCanBeRepeated(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(bump)
	leased(t, cluster.Client("default"), 1, 600, "/registry/a")
	running := make(chan func(), 1)
	link := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		if c.is("LeaseGrant") {
			(<-running)()
			time.Sleep(50 * time.Millisecond)
		}
		return c.send(ctx)
	})
	run := cluster.Spawn(cluster.Executable, "export", "--to", link, "--dir", cluster.Dir)
	running <- func() { run.Signal(syscall.SIGINT) }
	if err := run.Wait(); len(running) > 0 {
		t.Fatalf("the export granted nothing, and gave %v", err)
	}
	succeed(t, cluster, "export", "--to", endpoint, "--cut-over")
	fresh := cluster.Dial(nil, endpoint)
	expectLease(t, fresh, 1, 600)
	if left := must(fresh.Get(t.Context(), "keyspace_export", clientv3.WithPrefix()))(t); left.Count > 0 {
		t.Errorf("the export left %v", left.Kvs)
	}
}
