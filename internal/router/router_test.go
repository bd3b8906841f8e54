package router

// These tests reach what a client cannot. The API itself is tested from outside, in conformance/etcdapi.

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newIdleRouter returns a router that is not connected to its shards: events, the default one, and some more.
func newIdleRouter(t *testing.T, id, moreShards string) (*router, Options) {
	port, reservation, err := host.ReservePorts()
	must(t, err)
	t.Cleanup(func() { _ = reservation.Close() })
	cluster, err := topology.Parse(fmt.Appendf(nil,
		"{port: %d, id: test, shards: [{name: events, replicas: 1}, {name: default, replicas: 1}, %s]}", port, moreShards))
	must(t, err)
	o := Options{
		Cluster: cluster, ID: id, RunDir: t.TempDir(), Log: slog.New(slog.DiscardHandler),
		Admin: http.NewServeMux(), Metrics: prometheus.NewRegistry(), Latest: func() *topology.Cluster { return cluster }, Pulse: func() {},
	}
	r, err := newRouter(o)
	must(t, err)
	return r, o
}

// newTestRouter returns a router that does not listen, for shards that are not running yet.
func newTestRouter(t *testing.T, id string) *router {
	r, o := newIdleRouter(t, id, "{name: noisy, replicas: 1, prefixes: [/registry/events/noisy/], split: done, from: events}")
	for _, s := range r.servedShards() {
		r.shards[s] = r.connect(s, nil)
		t.Cleanup(r.shards[s].close)
	}
	must(t, r.startControls(t.Context(), o))
	return r
}

func TestConnectsOnlyToItsShards(t *testing.T) {
	if r := newTestRouter(t, "events-a"); len(r.shards) != 2 {
		t.Errorf("the event lane talks to %d shards, not to events and what was split off it", len(r.shards))
	}
}

func TestNoStatusMakesAClientRepeatAWrite(t *testing.T) {
	outcomes := []outcome{outcomeOf(context.Canceled), outcomeOf(context.DeadlineExceeded)}
	for code := range shardapi.Code(math.MaxUint8) {
		outcomes = append(outcomes, outcome{code: code + 1})
	}
	for _, o := range outcomes {
		if code := o.GRPCStatus().Code(); code == codes.OK || code == codes.Canceled || code == codes.DeadlineExceeded {
			t.Errorf("outcome %d becomes %v", o.code, code)
		}
	}
}

func TestAdmittingAWriteAllocatesNothing(t *testing.T) {
	r, key := newTestRouter(t, "main-a"), []byte("/registry/events/shop/web.1")
	body, err := proto.Marshal(&pb.TxnRequest{
		Compare: []*pb.Compare{{Key: key, Target: pb.Compare_MOD}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Lease: 1}}}},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}},
	})
	must(t, err)
	var request etcdwire.Request
	var header [headerBytes]byte
	from := &untraced{}
	for _, p := range []*port{r.newPort(nil), r.newPort(r.cluster.Shard("events"))} {
		allocations := testing.AllocsPerRun(1000, func() {
			must(t, request.Parse(shardapi.OpTxn, body))
			spans := request.Spans()
			s, err := p.route("transaction", spans)
			must(t, err)
			c, err := p.admit(from, s, heaviestVerb(spans), spans, len(body))
			must(t, err)
			c.count(shardapi.OK)
			s.appendHeader(header[:0], math.MaxInt64)
		})
		if allocations > 0 {
			t.Errorf("unified %v: %v allocations", p.unified, allocations)
		}
	}
}

func TestOnlyAListThatHasNotBegunIsRefusedForWantOfATurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &shard{pageTurns: newPageTurns(2)}
		must(t, s.pageTurns.all.Acquire(t.Context(), 2*shardapi.PageBytes)) // so no turn ever comes
		for op, refused := range map[shardapi.Op]bool{shardapi.OpRange: true, shardapi.OpRangeMore: false, shardapi.OpRangeAhead: false} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			reply, _ := s.ask(ctx, 0, shardclient.Read{Op: op, Bulk: true})
			kept := !s.pageTurns.of(0).TryAcquire(shardapi.PageBytes)
			if s.pageTurns.of(0).Release(shardapi.PageBytes); (reply.Code == shardapi.Refused && reply.RetryAfter > 0) != refused || (ctx.Err() == nil) != refused || kept {
				t.Errorf("op %d got %+v, with its context at %v and its flow's turn kept: %v", op, reply, ctx.Err(), kept)
			}
			cancel()
		}
	})
}

type untraced struct{ peer rpc.Peer }

func (u *untraced) Peer() *rpc.Peer { return &u.peer }
func (*untraced) Trace() *rpc.Trace { return nil }
