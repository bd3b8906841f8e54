package migrate

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/testkit/knownbug"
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
	leased(t, ours, 1, 600, "/a")
	refuse(t, cluster, "timed out", "export", "--to", holding)
	must(ours.Revoke(t.Context(), 1))(t)
	return &grants
}

// withSecondMember returns an endpoint at which an etcd lists one more member, which answers only while it is awake.
func withSecondMember(t *testing.T, cluster *harness.Cluster, endpoint string, awake *atomic.Bool) string {
	const id = 2
	second := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		if !awake.Load() {
			<-ctx.Done()
		}
		reply, err := c.send(ctx)
		if err != nil {
			return nil, err
		}
		read := as(reply, new(pb.RangeResponse))
		read.Header.MemberId = id
		return read, nil
	})
	return relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		reply, err := c.send(ctx)
		if err != nil || !c.is("MemberList") {
			return reply, err
		}
		list := as(reply, new(pb.MemberListResponse))
		list.Members = append(list.Members, &pb.Member{ID: id, Name: "second", ClientURLs: []string{"http://" + second}})
		return list, nil
	})
}

func TestAnExportWaitsForAMemberThatMayStillRunAGrant(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(bump)
	var awake atomic.Bool
	first, grants := withSecondMember(t, cluster, endpoint, &awake), loseGrant(t, cluster, endpoint)
	leased(t, cluster.Client("default"), 2, 600, "/b")
	refuse(t, cluster, `["second"] do not answer`, "export", "--to", first)
	refuse(t, cluster, `["second"] do not answer`, "export", "--to", first, "--cut-over")

	grants.replay(t)
	awake.Store(true)
	succeed(t, cluster, "export", "--to", first)
	awake.Store(false) // that run had an answer to every grant
	succeed(t, cluster, "export", "--to", first, "--cut-over")
	fresh := cluster.Dial(nil, endpoint)
	expectEnded(t, fresh, 1)
	expectLease(t, fresh, 2, 600)
	if left := must(fresh.Get(t.Context(), "keyspace_export", clientv3.WithPrefix()))(t); left.Count > 0 {
		t.Errorf("the export left %v", left.Kvs)
	}
}

func TestAGrantThatAProxyHoldsPastAnExportRevivesNoLease(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(bump)
	grants := loseGrant(t, cluster, endpoint)
	succeed(t, cluster, "export", "--to", endpoint, "--cut-over")
	grants.replay(t)
	var broken error
	if must(cluster.Dial(nil, endpoint).TimeToLive(t.Context(), 1))(t).TTL > 0 {
		broken = errors.New("a lease that was revoked before the cutover lives in etcd")
	}
	knownbug.Shows(t, "a late grant of an export revives a lease", broken)
}
