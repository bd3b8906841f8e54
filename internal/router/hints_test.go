package router

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

func TestARefusalHasAHintThoughItsShardGaveNone(t *testing.T) {
	for _, code := range []shardapi.Code{shardapi.Refused, shardapi.LeaseSealed} {
		r := newFakeRouter(t, func(string) fakeShard {
			return fakeShard{read: func(context.Context, shardclient.Read) shardapi.Reply { return shardapi.Reply{Code: code} }}
		})
		conn, err := grpc.NewClient(servePort(t, r.newPort(r.cluster.Shard("pods"))), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
		must(t, err)
		defer conn.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		key := []byte("/registry/pods/shop/web")
		var trailer metadata.MD
		_, err = pb.NewKVClient(conn).Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{
			{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}},
			{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}},
		}}, grpc.Trailer(&trailer))
		if status.Code(err) != codes.ResourceExhausted || len(trailer.Get("retry-after-ms")) != 1 {
			t.Errorf("the shard's code %v gave %v, with the trailer %v", code, err, trailer)
		}
	}
}
