package router

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

func TestAFailedSwapFetchesALargeValueOnce(t *testing.T) {
	key, value := []byte("/registry/pods/shop/web"), bytes.Repeat([]byte("v"), 10_000)
	encode := func(m proto.Message) []byte { b, _ := proto.Marshal(m); return b }
	put := shardapi.Command{Op: shardapi.OpPut, Body: encode(&pb.PutRequest{Key: key, Value: value})}
	swap := &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: 1}}},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}},
	}
	asRead := encode(swap)
	swap.Success = []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}}}
	for name, c := range map[string]struct {
		meanwhile shardapi.Command // between the swap and its read
		fetches   int64
	}{
		"another key is put": {shardapi.Command{Op: shardapi.OpPut, Body: encode(&pb.PutRequest{Key: []byte("other")})}, 1},
		"the key is put":     {put, 2},
		"the key is deleted": {shardapi.Command{Op: shardapi.OpDeleteRange, Body: encode(&pb.DeleteRangeRequest{Key: key})}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			store := state.New()
			defer store.Close()
			var fetched atomic.Int64
			fetch := func(r shardapi.Reply) shardapi.Reply { fetched.Add(int64(len(r.Body))); return r }
			apply := func(c shardapi.Command) (reply shardapi.Reply) {
				if err := store.Apply(state.EncodeEntry(0, c.Append(nil)), func(_ int, r shardapi.Reply) { reply = r; reply.Body = bytes.Clone(r.Body) }); err != nil {
					t.Error(err)
				}
				return reply
			}
			apply(put)
			r := newFakeRouter(t, func(string) fakeShard {
				return fakeShard{
					write: func() shardapi.Reply {
						defer apply(c.meanwhile)
						return fetch(apply(shardapi.Command{Op: shardapi.OpTxn, Body: encode(swap)}))
					},
					read: func(_ context.Context, q shardclient.Read) shardapi.Reply {
						return fetch(store.Read(q.Op, q.Body, nil))
					},
				}
			})
			conn, err := grpc.NewClient(servePort(t, r.newPort(r.cluster.Shard("pods"))), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
			must(t, err)
			defer conn.Close()
			got, err := pb.NewKVClient(conn).Txn(t.Context(), swap)
			must(t, err)

			now, want := store.Read(shardapi.OpReadTxn, asRead, nil), new(pb.TxnResponse)
			must(t, proto.Unmarshal(now.Body, want))
			if want.Header = got.Header; got.Header.Revision != now.Revision || !proto.Equal(got, want) {
				t.Errorf("the answer is %.200v, and at revision %d a read gives %.200v", got, now.Revision, want)
			}
			if n := fetched.Load() / int64(len(value)); n != c.fetches {
				t.Errorf("the value was fetched %d times, want %d", n, c.fetches)
			}
		})
	}
}
