package etcdapi

import (
	"errors"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/emptypb"

	"example.com/keyspace.git/conformance/harness"
)

var homes = map[string]string{"leases": leaseKey, "events": eventKey, "pods": podKey, "nodes": nodeKey, "default": defaultKey}

// ports is a default cluster, with clients of some of its ports.
type ports struct {
	*harness.Cluster
	unified, pods, events *clientv3.Client
}

func TestPorts(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	p := ports{cluster, cluster.Client(""), cluster.Client("pods"), cluster.Client("events")}
	t.Run("each key has one home, with its own revisions", p.oneHome)
	t.Run("a prefix without its slash gives that shard's revision", p.prefixWithoutSlash)
	t.Run("a shard's port names the home of a foreign key", p.foreignKey)
	t.Run("a shard's port refuses a range that it could answer only in part", p.widerRange)
	t.Run("the unified port refuses what needs one order across shards", p.crossShardRefusals)
	t.Run("one watch stream can follow several shards", p.watchSeveralShards)
	t.Run("each shard keeps its own compaction mark", p.compactionMark)
	t.Run("the member list keeps a client with its shard", p.memberList)
	t.Run("status has the latest revision", p.status)
	t.Run("bad requests get etcd's errors and change nothing", p.badRequests)
	t.Run("what is not supported says so", p.unsupported)
}

func (p ports) oneHome(t *testing.T) {
	for shard, key := range homes {
		if revision := put(t, p.unified, key, shard); revision != 2 {
			t.Errorf("the first write to %s has revision %d", shard, revision)
		}
	}
	for shard, key := range homes {
		if keys := keysOf(get(t, p.Client(shard), key, clientv3.WithPrefix())); !slices.Equal(keys, []string{key}) {
			t.Errorf("the port of %s shows %v", shard, keys)
		}
	}
}

func (p ports) prefixWithoutSlash(t *testing.T) {
	want := put(t, p.pods, podKey, "again")
	if got := get(t, p.unified, "/registry/pods").Header.Revision; got != want {
		t.Errorf("got revision %d, want %d", got, want)
	}
}

func (p ports) foreignKey(t *testing.T) {
	for _, op := range []clientv3.Op{
		clientv3.OpPut(eventKey, "lost"),
		clientv3.OpGet(eventKey),
		clientv3.OpDelete("/registry/events/", clientv3.WithPrefix()),
		clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpPut(podKey, "lost")}, []clientv3.Op{clientv3.OpGet(eventKey)}),
	} {
		_, err := p.pods.Do(within(t), op)
		expectStatus(t, err, codes.InvalidArgument, "shard events", p.events.Endpoints()[0])
	}
	refusal := <-p.pods.Watch(within(t), eventKey)
	expectWords(t, refusal.Err().Error(), "shard events")
}

func (p ports) widerRange(t *testing.T) {
	all := clientv3.WithPrefix()
	before := keysOf(get(t, p.unified, "", all))
	for shard := range homes {
		client := p.Client(shard)
		for _, prefix := range []string{"", "/", "/registry/"} {
			for _, op := range []clientv3.Op{
				clientv3.OpGet(prefix, all),
				clientv3.OpGet(prefix, all, clientv3.WithCountOnly()),
				clientv3.OpGet(prefix, all, clientv3.WithRev(1)),
				clientv3.OpDelete(prefix, all),
				clientv3.OpTxn(nil, nil, []clientv3.Op{clientv3.OpDelete(prefix, all)}),
				clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpGet(prefix, all)}, nil)}, nil),
				clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Version("/"), "=", 0).WithPrefix()}, nil, nil),
			} {
				_, err := client.Do(within(t), op)
				expectStatus(t, err, codes.InvalidArgument, "pods", "events", "leases", "nodes", "default")
			}
			refusal := <-p.Client(shard).Watch(within(t), prefix, all)
			expectWords(t, refusal.Err().Error(), "pods", "events")
		}
		stream, err := pb.NewKVClient(client.ActiveConnection()).RangeStream(within(t), &pb.RangeRequest{Key: []byte("/"), RangeEnd: []byte("0")})
		must(t, err)
		_, err = stream.Recv()
		expectStatus(t, err, codes.InvalidArgument, "pods", "events")
	}
	if after := keysOf(get(t, p.unified, "", all)); !slices.Equal(after, before) {
		t.Errorf("refused deletes left %v of %v", after, before)
	}
}

func (p ports) crossShardRefusals(t *testing.T) {
	for _, op := range []clientv3.Op{
		clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpPut(podKey, "lost"), clientv3.OpPut(eventKey, "lost")}, nil),
		clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Version(podKey), ">", 0)}, []clientv3.Op{clientv3.OpGet(eventKey)}, nil),
		clientv3.OpDelete("/registry/", clientv3.WithPrefix()),
		clientv3.OpGet("/registry/", clientv3.WithPrefix(), clientv3.WithRev(1)),
	} {
		_, err := p.unified.Do(within(t), op)
		expectStatus(t, err, codes.InvalidArgument, "pods", "events")
	}
	refusal := <-p.unified.Watch(within(t), "/registry/", clientv3.WithPrefix())
	expectWords(t, refusal.Err().Error(), "pods", "events")
	for _, kv := range get(t, p.unified, "/", clientv3.WithPrefix()).Kvs {
		if string(kv.Value) == "lost" {
			t.Errorf("a refused write changed %s", kv.Key)
		}
	}
}

func (p ports) watchSeveralShards(t *testing.T) {
	ctx := within(t)
	for _, key := range homes {
		changes := p.unified.Watch(ctx, key, clientv3.WithCreatedNotify())
		<-changes
		want := put(t, p.unified, key, "watched")
		if got := (<-changes).Events; len(got) != 1 || got[0].Kv.ModRevision != want {
			t.Errorf("the watch of %s gave %v, want revision %d", key, got, want)
		}
	}
}

func (p ports) compactionMark(t *testing.T) {
	for shard := range homes {
		put(t, p.Client(shard), "compact_rev_key", shard)
	}
	if kv := get(t, p.pods, "compact_rev_key").Kvs[0]; string(kv.Value) != "pods" || kv.Version != 1 {
		t.Errorf("the pod shard has %v", kv)
	}
	all := get(t, p.unified, "", clientv3.WithFromKey())
	if last := all.Kvs[len(all.Kvs)-1]; all.Count != 6 || len(all.Kvs) != 6 || string(last.Value) != "default" {
		t.Errorf("the unified port counts %d and shows %v", all.Count, all.Kvs)
	}
}

func (p ports) memberList(t *testing.T) {
	for _, shard := range []string{"", "default", "pods", "leases"} {
		client := p.Dial(nil, p.Endpoints(shard)[0])
		must(t, client.Sync(within(t)))
		if got, want := strings.Join(client.Endpoints(), " "), "http://"+strings.Join(p.Endpoints(shard), " http://"); got != want {
			t.Errorf("a client of %q moved to %s, want %s", shard, got, want)
		}
	}
}

func (p ports) status(t *testing.T) {
	want := put(t, p.pods, podKey, "latest")
	status, err := p.pods.Status(within(t), p.pods.Endpoints()[0])
	must(t, err)
	if status.Header.Revision != want || status.Leader == 0 || len(status.Errors) > 0 || !strings.HasPrefix(status.Version, "3.7.") {
		t.Errorf("got %v, want revision %d", status, want)
	}
}

func (p ports) badRequests(t *testing.T) {
	before := get(t, p.pods, podKey).Header.Revision
	write := clientv3.OpPut(podKey, "")
	for want, op := range map[error]clientv3.Op{
		rpctypes.ErrEmptyKey:        clientv3.OpPut("", "v"),
		rpctypes.ErrRequestTooLarge: clientv3.OpPut(podKey, strings.Repeat("x", 1600<<10)),
		rpctypes.ErrTooManyOps:      clientv3.OpTxn(nil, slices.Repeat([]clientv3.Op{write}, 129), nil),
		rpctypes.ErrDuplicateKey:    clientv3.OpTxn(nil, []clientv3.Op{write, write}, nil),
		rpctypes.ErrKeyNotFound:     clientv3.OpPut(podKey+"-absent", "", clientv3.WithIgnoreValue()),
		rpctypes.ErrLeaseNotFound:   clientv3.OpPut(podKey, "", clientv3.WithLease(404)),
		rpctypes.ErrFutureRev:       clientv3.OpGet(podKey, clientv3.WithRev(1000), clientv3.WithSerializable()),
	} {
		for _, client := range []*clientv3.Client{p.pods, p.unified} {
			if _, err := client.Do(within(t), op); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	}
	truncated := &emptypb.Empty{}
	truncated.ProtoReflect().SetUnknown([]byte{0x0a, 0x7f, 'k'})
	for _, method := range []string{pb.KV_Put_FullMethodName, pb.KV_Range_FullMethodName, pb.KV_Compact_FullMethodName, pb.Lease_LeaseGrant_FullMethodName} {
		expectStatus(t, p.pods.ActiveConnection().Invoke(within(t), method, truncated, &emptypb.Empty{}), codes.Internal, "unmarshalling")
	}
	if after := get(t, p.pods, podKey).Header.Revision; after != before {
		t.Errorf("the revision went from %d to %d", before, after)
	}
}

func (p ports) unsupported(t *testing.T) {
	_, err := p.unified.AuthEnable(within(t))
	expectStatus(t, err, codes.Unimplemented, "AuthEnable is not supported")
	_, err = p.unified.MemberRemove(within(t), 1)
	expectStatus(t, err, codes.Unimplemented, "MemberRemove is not supported")
}
