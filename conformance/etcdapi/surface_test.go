package etcdapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding/gzip"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host"
)

// A transcript is what one server answered, with nothing in it that differs between two etcds.
type transcript struct {
	*testing.T
	client *clientv3.Client
	lines  []string
}

func (s *transcript) note(what string, err error, values ...any) {
	s.lines = append(s.lines, fmt.Sprintf("%s: %v %q %v", what, status.Code(err), status.Convert(err).Message(), values))
}

func TestTheClientPortServesWhatEtcdsDoes(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [pods]"})
	etcd := cluster.StartEtcd(0)
	record := func(endpoint string) []string {
		s := &transcript{T: t, client: cluster.Dial(nil, endpoint)}
		for _, part := range []func(){s.locks, s.elections, s.health, s.gzip, s.maintenance, s.pages} {
			part()
		}
		return s.lines
	}
	want := record(etcd)
	for i, got := range record(cluster.Endpoints("")[0]) {
		if got != want[i] {
			t.Errorf("got  %s\nwant %s", got, want[i])
		}
	}

	t.Run("every method that etcd has is served, or names what to use", func(t *testing.T) {
		_, metrics := fetch(t, 1, "GET", etcd, "/metrics")
		conn, seen := cluster.Client("pods").ActiveConnection(), 0
		for line := range strings.Lines(metrics) {
			var name, service string
			if n, _ := fmt.Sscanf(line, "grpc_server_started_total{grpc_method=%q,grpc_service=%q", &name, &service); n != 2 {
				continue
			}
			seen++
			stream, err := conn.NewStream(within(t), &grpc.StreamDesc{}, "/"+service+"/"+name)
			must(t, err)
			if name == "Watch" || name == "Observe" {
				continue // they would not answer, and other tests use them
			}
			_ = stream.SendMsg(&emptypb.Empty{}) // RecvMsg reports a failure
			err = stream.RecvMsg(&emptypb.Empty{})
			leftOut := service == "etcdserverpb.Auth" || name != "MemberList" && service == "etcdserverpb.Cluster" || name == "Snapshot"
			if (status.Code(err) == codes.Unimplemented) != leftOut || leftOut && !strings.Contains(err.Error(), "`keyspace ") {
				t.Errorf("%s/%s: %v", service, name, err)
			}
		}
		if seen < 50 {
			t.Errorf("etcd's metrics name only %d methods", seen)
		}
	})
	t.Run("the JSON gateway names what to use", func(t *testing.T) {
		for version := 1; version <= 2; version++ {
			if code, body := fetch(t, version, "POST", cluster.Endpoints("")[0], "/v3/kv/range"); code != http.StatusNotImplemented || !strings.Contains(body, "gRPC client") {
				t.Errorf("HTTP/%d: %d %s", version, code, body)
			}
		}
	})
	t.Run("pages are the same over HTTP/2", func(t *testing.T) {
		_, metrics := fetch(t, 2, "GET", cluster.Endpoints("")[0], "/metrics")
		_, ready := fetch(t, 2, "GET", cluster.Endpoints("")[0], "/readyz?verbose")
		expectWords(t, metrics+ready, "keyspace_requests_total", "[+]linearizable_read ok")
	})
	t.Run("grpc-proxy is healthy in front of a shard's port", func(t *testing.T) {
		port, reservation, err := host.ReservePorts()
		must(t, err)
		defer reservation.Close()
		proxy := fmt.Sprint("127.0.0.1:", port)
		cluster.Spawn(cluster.EtcdProgram(), "grpc-proxy", "start", "--endpoints="+cluster.Endpoints("pods")[0], "--listen-addr="+proxy,
			"--advertise-client-url="+proxy, "--data-dir="+t.TempDir())
		put(t, cluster.Dial(nil, proxy), podKey, "by proxy")
		for _, path := range []string{"/health", "/proxy/health"} {
			if code, body := fetch(t, 1, "GET", proxy, path); code != http.StatusOK {
				t.Errorf("%s: %d %s", path, code, body)
			}
		}
	})
}

func (s *transcript) locks() {
	ctx, locks := within(s.T), v3lockpb.NewLockClient(s.client.ActiveConnection())
	request := func(lease int64) *v3lockpb.LockRequest {
		return &v3lockpb.LockRequest{Name: []byte("/registry/pods/lock"), Lease: s.grant(lease)}
	}
	queued := func(n int64) {
		eventually(s.T, "the queue", func() bool { return get(s.T, s.client, "/registry/pods/lock/", clientv3.WithPrefix()).Count == n })
	}
	first, err := locks.Lock(ctx, request(1))
	s.note("lock", err, string(first.GetKey()), first.GetHeader().GetRevision())

	impatient, giveUp := context.WithCancel(ctx)
	next, second, third := make(chan *v3lockpb.LockResponse), request(2), request(3)
	go func() { _, _ = locks.Lock(impatient, second) }()
	queued(2)
	go func() {
		held, _ := locks.Lock(ctx, third)
		next <- held
	}()
	queued(3)
	giveUp()
	queued(2)
	select {
	case <-next:
		s.Fatal("two hold the lock")
	default:
	}
	unlocked, err := locks.Unlock(ctx, &v3lockpb.UnlockRequest{Key: first.GetKey()})
	s.note("unlock", err, unlocked.GetHeader().GetRevision(), string((<-next).GetKey()))
	_, err = locks.Lock(ctx, &v3lockpb.LockRequest{Name: []byte("lock"), Lease: 404})
	s.note("lock with no such lease", err)
	_, err = locks.Unlock(ctx, &v3lockpb.UnlockRequest{})
	s.note("unlock with no key", err)
}

func (s *transcript) grant(id int64) int64 {
	_, err := pb.NewLeaseClient(s.client.ActiveConnection()).LeaseGrant(within(s.T), &pb.LeaseGrantRequest{ID: id, TTL: 600})
	must(s.T, err)
	return id
}

func (s *transcript) elections() {
	ctx, elections, name := within(s.T), v3electionpb.NewElectionClient(s.client.ActiveConnection()), []byte("/registry/pods/election")
	_, err := elections.Leader(ctx, &v3electionpb.LeaderRequest{Name: name})
	s.note("no leader", err)
	won, err := elections.Campaign(ctx, &v3electionpb.CampaignRequest{Name: name, Lease: s.grant(4), Value: []byte("one")})
	key := won.GetLeader()
	s.note("campaign", err, string(key.GetName()), string(key.GetKey()), key.GetRev(), key.GetLease(), won.GetHeader().GetRevision())
	changes, err := elections.Observe(ctx, &v3electionpb.LeaderRequest{Name: name})
	must(s.T, err)
	seen, err := changes.Recv()
	s.note("observe", err, string(seen.GetKv().GetValue()))
	proclaimed, err := elections.Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: key, Value: []byte("two")})
	s.note("proclaim", err, proclaimed.GetHeader().GetRevision())
	seen, err = changes.Recv()
	s.note("observe again", err, string(seen.GetKv().GetValue()))
	seen, err = elections.Leader(ctx, &v3electionpb.LeaderRequest{Name: name})
	s.note("leader", err, string(seen.GetKv().GetKey()), string(seen.GetKv().GetValue()), seen.GetKv().GetLease())
	resigned, err := elections.Resign(ctx, &v3electionpb.ResignRequest{Leader: key})
	s.note("resign", err, resigned.GetHeader().GetRevision())
	_, err = elections.Proclaim(ctx, &v3electionpb.ProclaimRequest{Leader: key})
	s.note("proclaim afterwards", err)
	_, err = elections.Resign(ctx, &v3electionpb.ResignRequest{})
	s.note("resign with no key", err)
}

func (s *transcript) health() {
	ctx, checks := within(s.T), health.NewHealthClient(s.client.ActiveConnection())
	for _, service := range []string{"", "etcdserverpb.KV"} {
		reply, err := checks.Check(ctx, &health.HealthCheckRequest{Service: service})
		s.note("check "+service, err, reply.GetStatus())
		watch, err := checks.Watch(ctx, &health.HealthCheckRequest{Service: service})
		must(s.T, err)
		reply, err = watch.Recv()
		s.note("watch "+service, err, reply.GetStatus())
	}
	listed, err := checks.List(ctx, &health.HealthListRequest{})
	s.note("list", err, len(listed.GetStatuses()), listed.GetStatuses()[""].GetStatus())
}

func (s *transcript) gzip() {
	ctx, conn, packed := within(s.T), s.client.ActiveConnection(), grpc.UseCompressor(gzip.Name)
	watch, err := pb.NewWatchClient(conn).Watch(ctx, packed)
	must(s.T, err)
	must(s.T, watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(podKey)}}}))
	seen, err := watch.Recv()
	s.note("gzipped watch", err, seen.GetCreated())
	for _, size := range []int{0, 1 << 20, 1600 << 10, 3 << 20} {
		_, err := pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte(podKey), Value: make([]byte, size)}, packed, grpc.MaxCallSendMsgSize(4<<20))
		s.note("gzipped put", err, len(get(s.T, s.client, podKey).Kvs[0].Value))
	}
	renewals, err := pb.NewLeaseClient(conn).LeaseKeepAlive(ctx, packed)
	must(s.T, err)
	must(s.T, renewals.Send(&pb.LeaseKeepAliveRequest{ID: s.grant(5)}))
	renewed, err := renewals.Recv()
	s.note("gzipped keep-alive", err, renewed.GetTTL())
}

func (s *transcript) maintenance() {
	ctx, calls := within(s.T), pb.NewMaintenanceClient(s.client.ActiveConnection())
	before, err := calls.Hash(ctx, &pb.HashRequest{})
	s.note("hash", err)
	put(s.T, s.client, defaultKey, "changes the hash")
	after, err := calls.Hash(ctx, &pb.HashRequest{})
	s.note("hash after a write", err, after.GetHash() != before.GetHash())
	state, err := calls.Status(ctx, &pb.StatusRequest{})
	must(s.T, err)
	_, err = calls.MoveLeader(ctx, &pb.MoveLeaderRequest{TargetID: state.Leader})
	s.note("move to the leader", err)
	_, err = calls.MoveLeader(ctx, &pb.MoveLeaderRequest{TargetID: 404})
	s.note("move to nobody", err)
	canceled, err := calls.Downgrade(ctx, &pb.DowngradeRequest{Action: pb.DowngradeRequest_CANCEL})
	s.note("cancel a downgrade", err, canceled.GetVersion())
	for _, version := range []string{"", "three", "3", "3.5", "3.7.0", "4.6"} {
		for _, action := range []pb.DowngradeRequest_DowngradeAction{pb.DowngradeRequest_VALIDATE, pb.DowngradeRequest_ENABLE} {
			_, err = calls.Downgrade(ctx, &pb.DowngradeRequest{Action: action, Version: version})
			s.note(fmt.Sprint(action, " a downgrade to ", version), err)
		}
	}
}

func (s *transcript) pages() {
	endpoint := s.client.Endpoints()[0]
	for _, path := range []string{
		"/health", "/health?serializable=true", "/health?exclude=NOSPACE&serializable=false", "/livez", "/livez?verbose", "/livez/serializable_read",
		"/readyz", "/readyz?verbose", "/readyz?verbose&exclude=linearizable_read", "/readyz/data_corruption", "/readyz/linearizable_read?verbose",
		"/readyz/non_learner", "/readyz/serializable_read", "/readyz/absent", "/version", "/", "/v2/keys",
	} {
		code, body := fetch(s.T, 1, "GET", endpoint, path)
		s.note(path, nil, code, slices.Sorted(strings.Lines(strings.TrimSpace(body)+"\n"))) // etcd's checks come in any order
	}
	for _, path := range []string{"/metrics", "/debug/vars"} {
		code, body := fetch(s.T, 1, "GET", endpoint, path)
		s.note(path, nil, code, strings.Contains(body, "memstats"))
	}
	code, _ := fetch(s.T, 1, "POST", endpoint, "/health")
	s.note("POST /health", nil, code)
}

// fetch makes a request over a version of HTTP.
func fetch(t *testing.T, version int, method, endpoint, path string) (code int, body string) {
	t.Helper()
	transport := &http.Transport{Protocols: new(http.Protocols)}
	defer transport.CloseIdleConnections()
	transport.Protocols.SetHTTP1(version == 1)
	transport.Protocols.SetUnencryptedHTTP2(version == 2)
	var content io.Reader
	if method == "POST" {
		content = strings.NewReader(`{"key": "YQ=="}`)
	}
	request, err := http.NewRequestWithContext(within(t), method, "http://"+endpoint+path, content)
	must(t, err)
	response, err := transport.RoundTrip(request)
	must(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(t, err)
	return response.StatusCode, string(text)
}

func TestProbesWithoutAQuorum(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [default]", Args: []string{"--no-restart"}})
	endpoint := cluster.Endpoints("")[0]
	cluster.Kill("default-1", "default-2")
	for path, want := range map[string]int{
		"/health": 503, "/readyz": 503, "/health?serializable=true": 200, "/livez": 200, "/readyz?exclude=linearizable_read": 200,
	} {
		eventually(t, path, func() bool {
			code, _ := fetch(t, 1, "GET", endpoint, path)
			return code == want
		})
	}
}

func TestTheLockServiceExcludesThroughALeaderChange(t *testing.T) {
	t.Parallel()
	const holders, turns = 8, 10
	cluster := harness.Start(t, harness.Options{Config: "shards: [pods]"})
	client := cluster.Client("")
	locks := v3lockpb.NewLockClient(client.ActiveConnection())
	var inside, taken atomic.Int64
	var holding errgroup.Group
	for range holders {
		request := &v3lockpb.LockRequest{Name: []byte("/registry/pods/lock"), Lease: int64(grant(t, client, 600))}
		holding.Go(func() error {
			for range turns {
				held, err := locks.Lock(within(t), request)
				if err != nil {
					return err
				}
				if taken.Add(1); inside.Add(1) > 1 {
					return errors.New("two hold the lock")
				}
				time.Sleep(5 * time.Millisecond)
				inside.Add(-1)
				if _, err := locks.Unlock(within(t), &v3lockpb.UnlockRequest{Key: held.Key}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	leader := cluster.Leader("pods")
	eventually(t, "the lock to be in use", func() bool { return taken.Load() >= holders })
	cluster.Kill(leader)
	must(t, holding.Wait())
}
