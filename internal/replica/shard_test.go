package replica_test

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/replica/wal"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A testShard runs the default shard's replicas in this process, on real sockets and files.
type testShard struct {
	restAfter time.Duration
	t         *testing.T
	cluster   *topology.Cluster
	dir       string
	dirs      []string // used before dir
	budget    int64
	client    *shardclient.Client
	stalls    atomic.Int64 // leaders that logged that they had fallen behind
	said      sync.Map     // has "ID: message" for all that was logged
	running   map[*topology.Replica]*testReplica
	disks     [16]diskFaults // by Raft ID; a stripe has the second half
	admins    [8]atomic.Pointer[http.ServeMux]
}

type testReplica struct {
	admin   *http.ServeMux
	metrics *prometheus.Registry
	stop    func()
}

func startShard(t *testing.T, budget int64) *testShard {
	t.Helper()
	return startShardOfClass(t, budget, topology.Normal)
}

func startShardOfClass(t *testing.T, budget int64, class topology.Class) *testShard {
	t.Helper()
	cluster := topology.Default(2379)
	cluster.Default().Class = class
	return startShardIn(t, budget, cluster)
}

func startShardIn(t *testing.T, budget int64, cluster *topology.Cluster) *testShard {
	t.Helper()
	s := &testShard{t: t, cluster: cluster, dir: scratchDir(t), budget: budget, running: map[*topology.Replica]*testReplica{}}
	for _, r := range s.replicas() {
		r.Address, r.AdminAddress = freeAddress(t), freeAddress(t)
		s.must(replica.Found(s.cluster, r.ID, s.dataDir(r)))
	}
	t.Cleanup(func() {
		s.client.Close()
		for _, r := range s.replicas() {
			s.stop(r)
			for _, dir := range append(s.dirs, s.dir) {
				s.must(wal.RemoveMachineWitness(wal.Identity{Cluster: s.cluster.ID, Shard: r.Shard.Name, Replica: r.RaftID}, filepath.Join(dir, r.ID)))
			}
		}
	})
	for _, r := range s.replicas() {
		s.start(r)
	}
	s.connect()
	s.awaitReady(s.replicas()...)
	return s
}

func (s *testShard) connect() {
	s.client = shardclient.New(shardclient.Options{
		Cluster: s.cluster, Shard: s.cluster.Default(), Log: s.logger("client"),
		RestAfter: s.restAfter, OwnBytes: 16 << 20,
	})
}

// relist restarts everything from a cluster file that lists more replicas.
func (s *testShard) relist(count int) {
	old := s.replicas()
	for _, r := range old {
		s.stop(r)
	}
	s.client.Close()
	var err error
	s.cluster, err = topology.Parse(fmt.Appendf(nil, "id: %q\nshards: [leases, events, pods, nodes, {name: default, replicas: %d}]", s.cluster.ID, count))
	s.must(err)
	for i, r := range s.replicas() {
		if r.Address, r.AdminAddress = freeAddress(s.t), freeAddress(s.t); i < len(old) {
			r.Address = old[i].Address
		}
	}
	for _, r := range s.replicas() {
		s.start(r)
	}
	s.connect()
}

// freeAddress returns a port on a loopback address of its own, which no other
// test's connection can take while a replica is stopped.
func freeAddress(t *testing.T) string {
	t.Helper()
	l, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.2:0")
	if err != nil {
		t.Skipf("needs a second loopback address: %v", err)
	}
	t.Cleanup(func() { _ = l.Close() })
	_, port, _ := net.SplitHostPort(l.Addr().String())
	return net.JoinHostPort("127.0.0.3", port)
}

func (s *testShard) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *testShard) replicas() []*topology.Replica      { return s.cluster.Default().Replicas }
func (s *testShard) dataDir(r *topology.Replica) string { return filepath.Join(s.dir, r.ID) }

func (s *testShard) logger(name string) *slog.Logger {
	count := func(_ []string, a slog.Attr) slog.Attr {
		if strings.Contains(a.Value.String(), "fallen behind") {
			s.stalls.Add(1)
		}
		if a.Key == slog.MessageKey || a.Key == "why" {
			s.said.Store(name+": "+a.Value.String(), true)
		}
		return a
	}
	return slog.New(slog.NewTextHandler(s.t.Output(), &slog.HandlerOptions{ReplaceAttr: count})).With("in", name)
}

func (s *testShard) start(r *topology.Replica) { s.startFrom(s.cluster, r, s.disk(r).wrap) }

func (s *testShard) startFrom(file *topology.Cluster, r *topology.Replica, wrap func(disk.FS) disk.FS) {
	ctx, cancel := context.WithCancel(context.Background())
	admin, metrics, stopped := http.NewServeMux(), prometheus.NewRegistry(), make(chan struct{})
	dataDir, runDir, diskBytes := s.dataDir(r), s.dir, cmp.Or(s.disk(r).size.Load(), ampleDiskBytes)
	go func() {
		defer close(stopped)
		err := replica.RunOn(ctx, replica.Options{
			Cluster: file, ID: r.ID, DataDir: dataDir, RunDir: runDir,
			Share: func() replica.Share { return replica.Share{BudgetBytes: s.budget, HistoryBytes: 1 << 20} },
			Log:   s.logger(r.ID), Admin: admin, Metrics: metrics,
		}, diskBytes, wrap)
		if err != nil {
			s.t.Error(err)
		}
	}()
	s.admins[r.RaftID].Store(admin)
	s.running[r] = &testReplica{admin: admin, metrics: metrics, stop: func() { cancel(); <-stopped }}
}

func (s *testShard) stop(r *topology.Replica) {
	if running := s.running[r]; running != nil {
		running.stop()
		delete(s.running, r)
	}
}

func (s *testShard) wipe(r *topology.Replica) {
	s.stop(r)
	s.must(os.RemoveAll(s.dataDir(r)))
}

func (s *testShard) admin(r *topology.Replica, method, target string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	s.running[r].admin.ServeHTTP(w, httptest.NewRequestWithContext(s.t.Context(), method, target, nil))
	return w
}

// serveAdmins lets the replicas ask each other's status.
func (s *testShard) serveAdmins() {
	for _, r := range s.replicas() {
		l, err := (&net.ListenConfig{}).Listen(s.t.Context(), "tcp", r.AdminAddress)
		s.must(err)
		server := &httptest.Server{Listener: l, Config: &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
			s.admins[r.RaftID].Load().ServeHTTP(w, q)
		})}}
		server.Start()
		s.t.Cleanup(server.Close)
	}
}

// cutPower stops every replica, and leaves them no witness.
func (s *testShard) cutPower() {
	for _, r := range s.replicas() {
		s.stop(r)
		s.must(wal.RemoveMachineWitness(wal.Identity{Cluster: s.cluster.ID, Shard: r.Shard.Name, Replica: r.RaftID}, s.dataDir(r)))
	}
}

func (s *testShard) await(what string, holds func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("timed out waiting for %s", what)
		}
	}
}

func (s *testShard) awaitReady(replicas ...*topology.Replica) {
	s.t.Helper()
	for _, r := range replicas {
		s.await(r.ID+" to be ready", func() bool { return s.admin(r, http.MethodGet, "/readyz").Code == http.StatusOK })
	}
	s.leader()
}

func (s *testShard) leader() (leader *topology.Replica) {
	s.t.Helper()
	s.await("a leader", func() bool {
		if view := s.client.View(); view.Healthy {
			leader = s.replicas()[view.Leader-1]
		}
		return s.running[leader] != nil
	})
	return leader
}

func (s *testShard) put(key string, value []byte) shardapi.Reply {
	body, _ := proto.Marshal(&etcdserverpb.PutRequest{Key: []byte(key), Value: value})
	return s.client.Do(s.t.Context(), shardapi.OpPut, body, admission.Ticket{Level: admission.Normal, Cost: admission.Cost(len(body))})
}

// get returns a linearizable read of key.
func (s *testShard) get(key string) *etcdserverpb.RangeResponse {
	s.t.Helper()
	body, _ := proto.Marshal(&etcdserverpb.RangeRequest{Key: []byte(key)})
	reply := s.client.Read(s.t.Context(), shardclient.Read{Op: shardapi.OpRange, Body: body, Linearizable: true})
	if reply.Code != shardapi.OK {
		s.t.Fatalf("reading %s: code %d", key, reply.Code)
	}
	page, err := shardapi.ParsePage(reply.Body)
	s.must(err)
	response := &etcdserverpb.RangeResponse{Header: &etcdserverpb.ResponseHeader{Revision: reply.Revision}}
	s.must(proto.UnmarshalOptions{Merge: true}.Unmarshal(page.KVs, response))
	return response
}
