// Package differential sends the same seeded random requests to a shard's port
// and to an embedded etcd, and compares every response, error and watch event.
package differential

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/url"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/testkit/randomreq"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seeds     = flag.Uint64("seeds", 2, "how many seeds to run, each on new stores")
	requests  = flag.Int("requests", 3000, "requests for each seed")
)

func dial(t *testing.T, address string) *grpc.ClientConn {
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func startEtcd(t *testing.T) (address string) {
	config := embed.NewConfig()
	config.Dir, config.LogLevel, config.UnsafeNoFsync = t.TempDir(), "fatal", true
	anyPort := []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	config.ListenClientUrls, config.AdvertiseClientUrls = anyPort, anyPort
	config.ListenPeerUrls, config.AdvertisePeerUrls = anyPort, anyPort
	config.InitialCluster = config.InitialClusterFromName(config.Name)
	etcd, err := embed.StartEtcd(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(etcd.Close)
	select {
	case <-etcd.Server.ReadyNotify():
	case <-time.After(harness.Patience):
		t.Fatal("etcd did not start")
	}
	return etcd.Clients[0].Addr().String()
}

// A trial is one seed's run.
type trial struct {
	*testing.T
	*randomreq.Source
	ours, etcd  *grpc.ClientConn
	striped     bool
	numbers     renumbering
	compacted   int64
	compactions []int64
	fragile     []int64 // see mayChangeKeyTwice
	watches     []*watchPair
	seen        map[string]int // outcomes, to show what the run has covered
}

func TestShardAnswersAsEtcdDoes(t *testing.T) { runTrials(t, 1) }

func TestStripedShardAnswersAsEtcdDoes(t *testing.T) { runTrials(t, 3) }

func runTrials(t *testing.T, stripes int) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			cluster := harness.Start(t, harness.Options{Config: fmt.Sprintf("shards: [{name: default, stripes: %d}]", stripes)})
			run := &trial{
				T: t, Source: randomreq.New(seed), seen: map[string]int{},
				ours: dial(t, cluster.Endpoints("default")[0]), etcd: dial(t, startEtcd(t)),
			}
			if run.striped = stripes > 1; run.striped {
				run.numbers.ours = []int64{1}
			}
			for range *requests {
				run.step()
			}
			run.compareWatches()
			t.Log(run.seen)
			if run.seen["events"] == 0 || run.seen["OK"] < *requests/2 {
				t.Error("the run covered too little")
			}
		})
	}
}

func (t *trial) step() {
	switch n := t.IntN(1000); {
	case n < 230:
		compare(t, t.Put(), unary[pb.PutResponse](pb.KV_Put_FullMethodName))
	case n < 280:
		compare(t, t.DeleteRange(), unary[pb.DeleteRangeResponse](pb.KV_DeleteRange_FullMethodName))
	case n < 630:
		request := t.Txn()
		if t.striped && !t.OneIn(5) {
			confine(request, t.Key())
		}
		if compare(t, request, unary[pb.TxnResponse](pb.KV_Txn_FullMethodName)) && mayChangeKeyTwice(request) {
			t.fragile = append(t.fragile, t.Revision)
		}
	case n < 850:
		compare(t, t.Range(), unary[pb.RangeResponse](pb.KV_Range_FullMethodName))
	case n < 900:
		request := t.Range()
		if request.SortOrder == pb.RangeRequest_NONE {
			// Given a target, etcd sorts each chunk and goes on from its last key, which repeats keys.
			request.SortTarget = pb.RangeRequest_KEY
		}
		compare(t, request, rangeStream)
	case n < 905:
		// At the revision of a compaction, etcd answers with a hash that it kept from before it.
		if request := (&pb.HashKVRequest{Revision: max(t.NearRevision(), 0)}); !slices.Contains(t.compactions, request.Revision) {
			compare(t, request, unary[pb.HashKVResponse](pb.Maintenance_HashKV_FullMethodName))
		}
	case n < 915:
		t.compareWatches() // a watch that lags may rightly be cancelled by a compaction
		request := &pb.CompactionRequest{Revision: t.NearRevision(), Physical: true}
		if !slices.Contains(t.fragile, request.Revision) && compare(t, request, unary[pb.CompactionResponse](pb.KV_Compact_FullMethodName)) {
			t.compacted, t.compactions = request.Revision, append(t.compactions, request.Revision)
		}
	case n < 940:
		t.openWatch()
	default:
		t.leaseStep()
	}
}

func (t *trial) leaseStep() {
	switch id := t.Lease(); t.IntN(8) {
	case 0:
		compare(t, &pb.LeaseRevokeRequest{ID: id}, unary[pb.LeaseRevokeResponse](pb.Lease_LeaseRevoke_FullMethodName))
	case 1:
		compare(t, &pb.LeaseKeepAliveRequest{ID: id}, keepAlive)
	case 2:
		compare(t, &pb.LeaseLeasesRequest{}, unary[pb.LeaseLeasesResponse](pb.Lease_LeaseLeases_FullMethodName))
	case 3, 4:
		request := &pb.LeaseTimeToLiveRequest{ID: id, Keys: t.OneIn(2)}
		compare(t, request, unary[pb.LeaseTimeToLiveResponse](pb.Lease_LeaseTimeToLive_FullMethodName))
	default:
		// No lease expires during a run: the two stores would do so at different revisions.
		request := &pb.LeaseGrantRequest{ID: id, TTL: []int64{1e5, 1e6, 1e9, 9e9 + 1}[t.IntN(4)]}
		compare(t, request, unary[pb.LeaseGrantResponse](pb.Lease_LeaseGrant_FullMethodName))
	}
}

type response interface {
	proto.Message
	GetHeader() *pb.ResponseHeader
}

type call func(ctx context.Context, conn *grpc.ClientConn, request proto.Message) (response, error)

func unary[R any, P interface {
	*R
	response
}](method string) call {
	return func(ctx context.Context, conn *grpc.ClientConn, request proto.Message) (response, error) {
		reply := P(new(R))
		return reply, conn.Invoke(ctx, method, request, reply)
	}
}

// rangeStream joins the chunks, since the stores may cut them differently.
func rangeStream(ctx context.Context, conn *grpc.ClientConn, request proto.Message) (response, error) {
	whole := &pb.RangeResponse{}
	stream, err := pb.NewKVClient(conn).RangeStream(ctx, request.(*pb.RangeRequest))
	for err == nil {
		var chunk *pb.RangeStreamResponse
		if chunk, err = stream.Recv(); err == nil {
			proto.Merge(whole, chunk.RangeResponse)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return whole, err
}

func keepAlive(ctx context.Context, conn *grpc.ClientConn, request proto.Message) (response, error) {
	stream, err := pb.NewLeaseClient(conn).LeaseKeepAlive(ctx)
	if err == nil {
		err = stream.Send(request.(*pb.LeaseKeepAliveRequest))
	}
	if err != nil {
		return nil, err
	}
	return stream.Recv()
}

// An outcome is a status, and the response if that is OK.
type outcome struct {
	status   *status.Status
	response response
}

func (o outcome) equal(other outcome) bool {
	return proto.Equal(o.status.Proto(), other.status.Proto()) && proto.Equal(o.response, other.response)
}

func (t *trial) send(conn *grpc.ClientConn, request proto.Message, do call) outcome {
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	reply, err := do(ctx, conn, request)
	if err != nil {
		return outcome{status: status.Convert(err)}
	}
	normalise(reply)
	return outcome{response: reply}
}

// compare sends a request to both stores, and reports whether it succeeded.
func compare(t *trial, request proto.Message, do call) bool {
	renumbered := t.numbers.request(request)
	got := t.send(t.ours, renumbered, do)
	if _, isTxn := request.(*pb.TxnRequest); isTxn && t.striped && refusedForStripes(got) {
		t.seen["across stripes"]++
		return false
	}
	want := t.send(t.etcd, request, do)
	t.numbers.note(want.response, got.response)
	t.numbers.response(got.response)
	// A serializable read may come from a replica that lags, but not for ever.
	for deadline := time.Now().Add(harness.Patience / 6); !got.equal(want) && mayBeStale(request) && time.Now().Before(deadline); {
		t.seen["stale"]++
		time.Sleep(5 * time.Millisecond)
		got = t.send(t.ours, renumbered, do)
		t.numbers.response(got.response)
	}
	if !got.equal(want) {
		t.Fatalf("at revision %d, compacted at %d: %T %v\nours: %v %v\netcd: %v %v",
			t.Revision, t.compacted, request, request, got.status, got.response, want.status, want.response)
	}
	t.seen[cmp.Or(want.status.Message(), "OK")]++
	if want.response != nil {
		t.Revision = max(t.Revision, want.response.GetHeader().GetRevision())
	}
	return want.response != nil
}

// mayChangeKeyTwice reports whether a Txn both puts a key and deletes it, which
// etcd's check for duplicates lets through in some forms. If etcd is compacted at
// that very revision it loses the put, and stops on the next read of the key.
func mayChangeKeyTwice(request *pb.TxnRequest) bool {
	var parsed etcdwire.Request
	if body, err := proto.Marshal(request); err != nil || parsed.Parse(shardapi.OpTxn, body) != nil {
		return false
	}
	spans := parsed.Spans()
	return slices.ContainsFunc(spans, func(put etcdwire.Span) bool {
		return put.Put && slices.ContainsFunc(spans, func(s etcdwire.Span) bool {
			return s.Delete && (len(s.End) > 0 || slices.Equal(s.Key, put.Key))
		})
	})
}

func mayBeStale(request proto.Message) bool {
	switch r := request.(type) {
	case *pb.RangeRequest:
		return r.Serializable
	case *pb.TxnRequest:
		return !slices.ContainsFunc(slices.Concat(r.Success, r.Failure), func(op *pb.RequestOp) bool {
			return !op.GetRequestRange().GetSerializable()
		})
	}
	return false
}

// normalise clears what two separate stores cannot agree on: their identities and
// terms, the hash function, seconds that have passed, and the order of a set.
func normalise(m proto.Message) { eachMessage(m, normaliseFields) }

func normaliseFields(m proto.Message) {
	switch r := m.(type) {
	case *pb.ResponseHeader:
		r.ClusterId, r.MemberId, r.RaftTerm = 0, 0, 0
	case *pb.HashKVResponse:
		r.Hash = 0
	case *pb.LeaseLeasesResponse:
		slices.SortFunc(r.Leases, func(a, b *pb.LeaseStatus) int { return cmp.Compare(a.ID, b.ID) })
	case *pb.LeaseTimeToLiveResponse:
		slices.SortFunc(r.Keys, slices.Compare)
		if r.TTL > 0 && r.TTL <= r.GrantedTTL && r.TTL > r.GrantedTTL-3600 {
			r.TTL = r.GrantedTTL
		}
	}
}
