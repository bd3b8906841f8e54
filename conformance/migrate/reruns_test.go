package migrate

import (
	"context"
	"errors"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

const small = "shards: [leases]"

func raise(t *testing.T, etcd *clientv3.Client, id uint64) {
	alarm := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: id, Alarm: pb.AlarmType_CORRUPT}
	must(pb.NewMaintenanceClient(etcd.ActiveConnection()).Alarm(t.Context(), alarm))(t)
}

func TestAnImportThatWasGivenUpIsNotComplete(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(0)
	old := cluster.Dial(nil, endpoint)
	must(old.Put(t.Context(), "/a", "old"))(t)
	succeed(t, cluster, "import", noResources, "--from", endpoint, "--cut-over")

	lifted := must(old.AlarmDisarm(t.Context(), &clientv3.AlarmMember{}))(t).Alarms
	must(old.Put(t.Context(), "/a", "new"))(t)
	refuse(t, cluster, "is not fenced", "import", noResources, "--from", endpoint)
	refuse(t, cluster, "is not fenced", "import", noResources, "--from", endpoint, "--cut-over")
	raise(t, old, lifted[0].MemberID)
	refuse(t, cluster, "at the cutover", "import", noResources, "--from", endpoint, "--cut-over")

	second := harness.Start(t, harness.Options{Config: small})
	must(old.AlarmDisarm(t.Context(), &clientv3.AlarmMember{}))(t)
	succeed(t, second, "import", noResources, "--from", endpoint, "--cut-over")
	if got := must(second.Client("").Get(t.Context(), "/a"))(t); string(got.Kvs[0].Value) != "new" {
		t.Errorf("a new cluster has %v", got.Kvs)
	}
}

func TestLateWritesOfAnExportChangeNothing(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	ours, endpoint := single(cluster.Client("")), cluster.StartEtcd(bump)
	fresh := single(cluster.Dial(nil, endpoint))
	var writes recording
	recorded := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		if c.is("Txn") {
			writes.add(c)
		}
		return c.send(ctx)
	})
	ours.fill(t, 400, 10)
	succeed(t, cluster, "export", "--to", recorded)
	must(ours.main.Delete(t.Context(), "/registry/secrets/", clientv3.WithPrefix()))(t)
	succeed(t, cluster, "export", "--to", recorded, "--cut-over")

	before := must(fresh.main.Get(t.Context(), "any"))(t).Header.Revision
	writes.replay(t)
	if after := must(fresh.main.Get(t.Context(), "/registry/secrets/", clientv3.WithPrefix()))(t); after.Header.Revision != before {
		t.Errorf("etcd went from revision %d to %d, and has %d deleted Secrets", before, after.Header.Revision, after.Count)
	}
}

// failInFreeze returns an endpoint at which a cutover is called off as it counts etcd's keys, and the requests that lift its fence.
func failInFreeze(t *testing.T, cluster *harness.Cluster, endpoint string) (string, *recording) {
	var fenced atomic.Bool
	var disarms recording
	return relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		switch {
		case c.is("Alarm") && as(c.request, new(pb.AlarmRequest)).Action == pb.AlarmRequest_ACTIVATE:
			fenced.Store(true)
		case c.is("Alarm") && as(c.request, new(pb.AlarmRequest)).Action == pb.AlarmRequest_DEACTIVATE:
			disarms.add(c)
		case isCount(c) && fenced.Load():
			return nil, errors.New("no count")
		}
		return c.send(ctx)
	}), &disarms
}

func TestALateCallOffLiftsNoLaterFence(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(0)
	failing, disarms := failInFreeze(t, cluster, endpoint)
	refuse(t, cluster, "called off", "import", noResources, "--from", failing, "--cut-over")
	succeed(t, cluster, "import", noResources, "--from", endpoint, "--cut-over")
	if disarms.replay(t); single(cluster.Dial(nil, endpoint)).writable(t) {
		t.Error("both stores take writes")
	}
}

func TestAnImportIsFinishedAfterOnlyAnOrderingGroupHasOpened(t *testing.T) {
	t.Parallel()
	cluster := start(t, "shards: [{name: events, stripes: 2}]")
	main, second := cluster.StartEtcd(0), cluster.StartEtcd(0)
	old := store{cluster.Dial(nil, main), cluster.Dial(nil, second)}
	old.fill(t, 400, 10)
	importing := []string{"import", noResources, "--from", main, "--override", events + "=" + second}

	// What a run leaves that is killed just after its first step of opening: the copy, leases with their time, and the fences.
	failing, _ := failInFreeze(t, cluster, main)
	refuse(t, cluster, "called off", "import", noResources, "--from", failing, "--override", events+"="+second, "--cut-over")
	planned := must(host.OpenDir(cluster.Dir))(t).Cluster
	raise(t, old.main, planned.EtcdID())
	raise(t, old.events, planned.EtcdID())
	order := shardclient.ForCommand(planned, planned.Owner([]byte(events)), nil)
	defer order.Close()
	last := must(old.events.Get(t.Context(), "any"))(t).Header.Revision
	cluster.WaitFor("the ordering group to open", func(adminapi.Status) bool {
		return order.Do(t.Context(), shardapi.OpEndLoad, codec.AppendInt(nil, last+1), admission.Ticket{Level: admission.Normal, Cost: 1}).Code == shardapi.OK
	})

	succeed(t, cluster, importing...)
	if old.writable(t) || !maps.EqualFunc(old.contents(t), single(cluster.Client("")).contents(t), identical) {
		t.Error("etcd is not fenced, or its keys differ from the imported ones")
	}
}

func TestAnExportIsNotFinishedByAnotherEtcd(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	target, other := cluster.StartEtcd(bump), cluster.StartEtcd(bump)
	must(cluster.Client("").Put(t.Context(), "/registry/a", object))(t)
	succeed(t, cluster, "export", "--to", target, "--cut-over")
	refuse(t, cluster, "keyspace reopen", "export", "--to", other, "--cut-over") // it would issue the target's revisions again
	must(cluster.Dial(nil, other).Put(t.Context(), "/unrelated", "x"))(t)
	refuse(t, cluster, "keyspace reopen", "export", "--to", other, "--cut-over")
	succeed(t, cluster, "export", "--to", target, "--cut-over")
}

func TestAPassMayOutlastTheSourcesHistory(t *testing.T) {
	t.Parallel()
	cluster := start(t, "shards: [{name: leases, history: 2s}]")
	ours, endpoint := single(cluster.Client("")), cluster.StartEtcd(bump)
	ours.fill(t, 400, 10)
	writes, leases := ours.startChurn(t, 2), cluster.Client("leases")
	var stalled atomic.Bool
	slow := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		if c.is("Range") && as(c.request, new(pb.RangeRequest)).Limit > 0 && !stalled.Swap(true) {
			now, err := leases.Get(ctx, prefixes[1])
			for ; err == nil; time.Sleep(100 * time.Millisecond) {
				_, err = leases.Get(ctx, prefixes[1], clientv3.WithRev(now.Header.Revision))
			}
			time.Sleep(4 * time.Second) // a compaction's grace
		}
		return c.send(ctx)
	})
	succeed(t, cluster, "export", "--to", slow, "--cut-over")
	writes.check(t, single(cluster.Dial(nil, endpoint)).contents(t))
}

func TestARepeatedExportLeavesAnEtcdThatItsClientsHaveEmptied(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(bump)
	fresh := cluster.Dial(nil, endpoint)
	must(cluster.Client("").Put(t.Context(), "/registry/job", object))(t)
	succeed(t, cluster, "export", "--to", endpoint, "--cut-over")
	drained := must(fresh.Delete(t.Context(), "/registry/job"))(t).Header.Revision
	leased(t, fresh, 1, 600)
	for _, flags := range [][]string{nil, {"--cut-over"}} {
		output := succeed(t, cluster, append([]string{"export", "--to", endpoint}, flags...)...)
		if now := must(fresh.Get(t.Context(), "/registry/job"))(t); now.Header.Revision != drained || !strings.Contains(output, "Nothing was copied") {
			t.Fatalf("etcd went from revision %d to %d, and has %v:\n%s", drained, now.Header.Revision, now.Kvs, output)
		}
	}
	must(fresh.KeepAliveOnce(t.Context(), 1))(t)
	expectExportAfterReopen(t, cluster, "/registry/job")
}

func TestAnExportLeavesAnEmptiedEtcdWhoseCutoverWasNotRecorded(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(bump)
	fresh := cluster.Dial(nil, endpoint)
	// What an earlier release's cutover leaves, once every shard but the default one has been opened again.
	must(cluster.Client("").Put(t.Context(), "/registry/job", object))(t)
	must(fresh.Put(t.Context(), "/registry/job", "x"))(t)
	leaveFence(t, cluster, "default", shardapi.Fence{Level: shardapi.NoAccess}, 0)
	drained := must(fresh.Delete(t.Context(), "/registry/job"))(t).Header.Revision
	leased(t, fresh, 1, 600)

	for _, flags := range [][]string{nil, {"--cut-over"}} {
		refuse(t, cluster, "keyspace reopen", append([]string{"export", "--to", endpoint}, flags...)...)
		if now := must(fresh.Get(t.Context(), "", clientv3.WithPrefix()))(t); now.Header.Revision != drained {
			t.Fatalf("etcd went from revision %d to %d, and has %v", drained, now.Header.Revision, now.Kvs)
		}
	}
	must(fresh.KeepAliveOnce(t.Context(), 1))(t)
	expectExportAfterReopen(t, cluster, "/registry/job")
}

// expectExportAfterReopen takes the way on for those who want the old keys.
func expectExportAfterReopen(t *testing.T, cluster *harness.Cluster, key string) {
	succeed(t, cluster, "reopen")
	endpoint := cluster.StartEtcd(3 << 60)
	succeed(t, cluster, "export", "--to", endpoint, "--cut-over")
	if must(cluster.Dial(nil, endpoint).Get(t.Context(), key))(t).Count != 1 {
		t.Error("an export after a reopen left the key behind")
	}
}
